// What a disk must have, and may claim, for a recovery to choose well and copy little.

#include "disk/checked_frame.h"
#include "disk/horizons.h"
#include "disk/loader.h"
#include "sim/stories/gap_steps.h"

namespace gimbal::sim {
namespace {

// What the shard would load from that folder.
class Inspection {
 public:
  Inspection(NodeId node, FakeFolder folder)
      : loaded_(LoadFolder(folder, {NameOf(NumberOf(node)), node.shard}, store_)) {}

  const Copy& CopyOf(Slot slot) const {
    const auto found = std::ranges::find(loaded_.copies, slot, &Copy::slot);
    Expect(found != loaded_.copies.end(), "the disk has no copy of slot {}", slot);
    return **found;
  }

 private:
  MemoryPool pool_{size_t{1} << 30, MemoryPool::Backing::kHeap};
  Store store_{pool_};
  Loaded loaded_;
};

FakeFolder& FolderOf(Story& s, NodeId node) { return s.cluster.disk(NumberOf(node))[node.shard]; }

void ALoadedCopyEndsAtItsTabletsCommitPoint(Story& s) {
  LetTheDisksCatchUp(s);
  // The workload's keys expire.
  s.RunFor(10s);
  const NodeId backup = s.tablet().members[1];
  const WallMs before = s.ServerOf(backup).WallNow();
  const Version last{static_cast<uint64_t>(IntegerIn(s.Do("SETV k v")))};
  s.RunFor(500ms);
  const WallMs after = s.ServerOf(backup).WallNow();
  s.RunFor(3s);
  const Inspection disk(backup, FolderOf(s, backup));
  const Copy& other = disk.CopyOf(Story::kSlot + 1);
  Expect(other.through >= last, "a slot that was not written ends before the commit point");
  Expect(other.last_write < last, "a slot that was not written claims the last write");
  Expect(before <= other.as_of && other.as_of <= after, "the commit point has another's time");
}

// Shows `check` what the node's disk would load if the power failed after each block since `cut`.
void AfterEachBlock(Story& s, NodeId node, FakeFolder cut,
                    const std::function<void(const Inspection&)>& check) {
  for (const auto& [name, file] : FolderOf(s, node).files) {
    for (std::string& bytes = cut.files[name].bytes; bytes.size() < file.bytes.size();) {
      const std::string_view rest = std::string_view(file.bytes).substr(bytes.size());
      bytes += rest.substr(0, CheckFrame(FileKind::kLog, rest).size);
      check(Inspection(node, cut));
    }
  }
}

// The writes commit together, and fill several blocks. The power may fail after any of those.
void NoBlockClaimsAnEntryOfTheNext(Story& s) {
  LetTheDisksCatchUp(s);
  const NodeId owner = s.tablet().Owner();
  const FakeFolder before = FolderOf(s, owner);
  std::vector<Awaited> replies;
  auto acks = s.Lose<Ack>();
  for (int i = 0; i < 6; ++i)
    replies.push_back(s.Begin(fmt::format("SETV k{} {}", i, std::string(5000, 'v'))));
  s.RunFor(20ms);
  acks.Lift();
  std::vector<Version> versions;
  for (const Awaited& reply : replies) versions.push_back(Version(IntegerIn(s.Await(reply))));
  s.RunFor(300ms);
  AfterEachBlock(s, owner, before, [&](const Inspection& disk) {
    const Copy& copy = disk.CopyOf(Story::kSlot);
    const auto claimed =
        std::ranges::count_if(versions, [&](Version v) { return v <= copy.through; });
    Expect(static_cast<size_t>(claimed) == copy.records->RecordCount(),
           "a copy claims a write that it lacks");
  });
}

// The same for writes to several slots, which the next epoch inherits.
void NoBlockClaimsAnInheritedEntryOfTheNext(Story& s) {
  constexpr SlotRange kWritten{Story::kSlot, Story::kSlot + 5};
  const auto queries = s.Lose<CommitQuery>();
  s.LengthenPromises(s.tablet().Owner());
  LetTheDisksCatchUp(s);
  const Tablet old = s.tablet();
  const NodeId backup = old.members[1];
  const FakeFolder before = FolderOf(s, backup);
  auto acks = s.Lose<Ack>();
  for (const Slot slot : kWritten.Each()) {
    s.console.Send({"SET", KeyIn(slot, "k"), std::string(5000, 'v')});
    s.RunFor(3ms);
  }
  s.Crash(old.Owner());
  acks.Lift();
  s.AwaitEpochAfter(old.epoch);
  s.RunFor(300ms);
  // A write that was overtaken on the way may not have been inherited.
  const Inspection last(backup, FolderOf(s, backup));
  Expect(EpochOf(last.CopyOf(Story::kSlot).through) > old.epoch, "the disk lacks the new epoch");
  AfterEachBlock(s, backup, before, [&](const Inspection& disk) {
    for (const Slot slot : kWritten.Each()) {
      const auto has_it = [&](const Inspection& loaded) {
        return loaded.CopyOf(slot).records->Find({KeyIn(slot, "k")}).has_value();
      };
      Expect(EpochOf(disk.CopyOf(slot).through) <= old.epoch || has_it(disk) == has_it(last),
             "a copy claims a write that it lacks");
    }
  });
}

void ADiskDoesNotVouchForAnEpochThatItLacks(Story& s) {
  LetTheDisksCatchUp(s);
  const NodeId hung = s.tablet().members[2];
  FolderOf(s, hung).health = FakeFolder::Health::kHung;
  s.MoveTo(NumberOf(s.tablet().members[1]));
  Expect(s.ServerOf(hung).loop(hung.shard).shard().disk()->StateOf(Story::kSlots) != OnDisk::kYes,
         "a hung disk is said to have the new epoch");
  FolderOf(s, hung).health = FakeFolder::Health::kSound;
}

void DonorsWaitForASecondDisk(Story& s) {
  auto bulk = s.Lose<SlotPull>();
  s.MoveTo(s.Outsider(), /*new_backups=*/true);
  const Nodes members = s.tablet().members;
  FolderOf(s, members[1]).health = FolderOf(s, members[2]).health = FakeFolder::Health::kHung;
  bulk.Lift();
  s.RunFor(5s);
  Expect(s.tablet().filling.empty() && !s.tablet().IsSettled(),
         "the donors have left the slots on one disk");
  FolderOf(s, members[1]).health = FakeFolder::Health::kSound;
  s.AwaitSettled();
  FolderOf(s, members[2]).health = FakeFolder::Health::kSound;
}

// One backup's disk is put back to before a deletion and a write. Returns the bytes of the slot's
// records that the recovery pulled.
size_t RecoverWithOneDiskBehind(Story& s, Duration behind) {
  for (int i = 0; i < 50; ++i)
    s.See(fmt::format("SET ballast{} {}", i, std::string(200, 'v')), "+OK");
  s.See("SET a 1", "+OK");
  LetTheDisksCatchUp(s);
  s.RunFor(2 * kHorizonAge);
  const NodeId backup = s.tablet().members[2];
  const FakeFolder old = FolderOf(s, backup);
  s.See("DEL a", ":1");
  s.See("SET b 2", "+OK");
  s.RunFor(behind);
  // So that the files end now.
  s.See("SET c 3", "+OK");
  s.RunFor(1s);
  CutPower(s);
  FolderOf(s, backup) = old;
  size_t pulled = 0;
  const auto chunks = s.Watch<SlotChunk>([&](const Envelope&, const SlotChunk& chunk) {
    for (const SlotPart& part : chunk.parts)
      pulled += part.slot == Story::kSlot ? part.records.size() : 0;
  });
  Recover(s);
  Expect(std::ranges::count(s.tablet().members, NumberOf(backup), NumberOf) == 1,
         "the server with the older disk is no member");
  SeeSettledState(s, Story::kNil, "2", "3");
  return pulled;
}

void ADiskThatIsSecondsBehindGetsOnlyTheChanges(Story& s) {
  const size_t pulled = RecoverWithOneDiskBehind(s, kHorizonAge - 2s);
  Expect(pulled > 0 && pulled < 1000, "{} bytes were pulled for three writes", pulled);
}

void ADiskThatIsBehindTheHorizonRevivesNothing(Story& s) {
  RecoverWithOneDiskBehind(s, 3 * kHorizonAge);
}

// A member that was away needs the horizon to be true.
void TombstonesGoOnlyWithTheHorizon(Story& s) {
  s.See("SET k v", "+OK");
  const auto deleted = Version(IntegerIn(s.Do("DELV k")));
  const Copy& copy = *s.cluster.ShardOf(s.tablet().Owner()).tablets().slots()[Story::kSlot].copy;
  const std::string key = KeyIn(Story::kSlot, "k");
  const auto has_gone = [&] { return !copy.Find({key}); };
  s.traffic.Hush();
  Expect(!s.RunUntil(has_gone, kHorizonAge - 100ms), "a tombstone went too soon");
  Expect(s.RunUntil(has_gone, 2 * kHorizonAge), "a tombstone stayed for good");
  Expect(copy.horizon >= deleted, "a tombstone after the horizon has gone");
}

}  // namespace

std::vector<Script> SavingStories() {
  std::vector<Script> scripts{
      {"a-loaded-copy-ends-at-its-tablets-commit-point", ALoadedCopyEndsAtItsTabletsCommitPoint},
      {"no-block-claims-an-entry-of-the-next", NoBlockClaimsAnEntryOfTheNext},
      {"no-block-claims-an-inherited-entry-of-the-next", NoBlockClaimsAnInheritedEntryOfTheNext},
      {"a-disk-does-not-vouch-for-an-epoch-that-it-lacks", ADiskDoesNotVouchForAnEpochThatItLacks},
      {"donors-wait-for-a-second-disk", DonorsWaitForASecondDisk},
      {"a-disk-that-is-seconds-behind-gets-only-the-changes",
       ADiskThatIsSecondsBehindGetsOnlyTheChanges},
      {"a-disk-that-is-behind-the-horizon-revives-nothing",
       ADiskThatIsBehindTheHorizonRevivesNothing},
      {"tombstones-go-only-with-the-horizon", TombstonesGoOnlyWithTheHorizon}};
  for (Script& script : scripts) script.shape.disks = true;
  return scripts;
}

}  // namespace gimbal::sim
