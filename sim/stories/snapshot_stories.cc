// A backup reads each slot as of one version, whatever happens meanwhile.

#include <map>
#include <string>

#include "client/resp_reader.h"
#include "command/collection/parts.h"
#include "sim/stories/stories.h"

namespace gimbal::sim {
namespace {

// Writes to the story's slot and remembers what it holds, and reads it as `gimbal backup` does.
class SnapshotRig {
 public:
  explicit SnapshotRig(Story& s) : s_(s) {
    for (int first = 0; first < kKeys; first += 100) {
      Command strings{"MSET"};
      Command fields{"HSET", hash_};
      for (int i = first; i < first + 100; ++i) {
        strings.insert(strings.end(), {KeyOf(i), held_[KeyOf(i)] = "0"});
        fields.insert(fields.end(), {FieldOf(i), held_[FieldOf(i)] = "0"});
      }
      s.See(s.console.Send(strings), "+OK");
      s.See(s.console.Send(fields), ":100");
    }
  }

  // Overwrites, deletes and makes keys and fields, all over the slot.
  void WriteSome() {
    const std::string value = std::to_string(++writes_);
    Command set{"MSET"};
    Command del{"DEL"};
    Command hset{"HSET", hash_};
    Command hdel{"HDEL", hash_};
    const auto any = [&] { return static_cast<int>(s_.world.random.Below(kKeys + 100)); };
    for (int i = 0; i < 20; ++i) {
      set.insert(set.end(), {KeyOf(any()), value});
      held_[set.end()[-2]] = value;
      hset.insert(hset.end(), {FieldOf(any()), value});
      held_[hset.end()[-2]] = value;
    }
    for (int i = 0; i < 20; ++i) {
      held_.erase(del.emplace_back(KeyOf(any())));
      held_.erase(hdel.emplace_back(FieldOf(any())));
    }
    s_.See(s_.console.Send(set), "+OK");
    for (const Command& command : {hset, del, hdel}) s_.See(s_.console.Send(command), ":");
  }

  // Returns the first word of the reply.
  std::string Step() {
    if (step_ == 0) {
      expected_ = held_;
      run_.clear();
    }
    const std::string text =
        s_.Ask({"SLOTSNAPSHOT", hash_, "7", std::to_string(step_), std::to_string(version_)});
    RespValue reply;
    ReadResp(text, reply);
    Expect(reply.elements.size() == 4, "SLOTSNAPSHOT said {}", text);
    const std::string outcome(reply.elements[0].text);
    step_ = outcome == "MORE" ? step_ + 1 : 0;
    version_ = reply.elements[1].integer;
    run_ += reply.elements[3].text;
    if (outcome == "LAST") Expect(Decode() == expected_, "the snapshot is of no one moment");
    return outcome;
  }

  // Returns how often it had to begin again.
  int FinishUnderWrites() {
    int restarts = 0;
    for (std::string outcome; outcome != "LAST"; restarts += outcome == "GONE" ? 1 : 0) {
      WriteSome();
      outcome = Step();
      if (outcome == "FILLING") s_.RunFor(100ms);
    }
    return restarts;
  }

 private:
  static constexpr int kKeys = 800;
  using Contents = std::map<std::string, std::string>;

  static std::string KeyOf(int i) { return KeyIn(Story::kSlot, fmt::format("saved{}", i)); }
  static std::string FieldOf(int i) { return fmt::format("field{}", i); }

  Contents Decode() const {
    Contents found;
    const auto add = [&](std::string_view name, std::string_view value) {
      Expect(found.emplace(name, value).second, "{} came twice", name);
    };
    std::map<std::string_view, Record> pages;
    std::optional<Record> head;
    for (std::string_view rest = run_; const auto record = TakeRecord(rest);) {
      if (record->key.space == KeySpace::kPage) pages.emplace(record->key.bytes, *record);
      if (record->key.bytes == hash_) head = record;
      if (record->key.bytes.find("}saved") != std::string::npos) {
        add(record->key.bytes, record->value);
      }
    }
    const auto find_page = [&](const Key& key) {
      const auto page = pages.find(key.bytes);
      return page == pages.end() ? std::nullopt : std::optional(page->second);
    };
    const auto add_fields = [&](const Record& record) {
      const collection::Head part = *collection::HeadOf(record);
      for (std::string_view rest = part.elements; !rest.empty();) {
        const collection::Element field = TakeElement(part.layout(), rest);
        add(field.name, field.value);
      }
    };
    Expect(head && IdInHead(*head) && collection::CutIntoParts(*head, find_page, add_fields),
           "the snapshot lacks a part of the large hash");
    return found;
  }

  Story& s_;
  const std::string hash_ = KeyIn(Story::kSlot, "hash");
  Contents held_;
  int writes_ = 0;

  Contents expected_;
  uint64_t step_ = 0;
  int64_t version_ = 0;
  std::string run_;
};

void ASnapshotIsOfOneVersion(Story& s) {
  SnapshotRig rig(s);
  Expect(rig.FinishUnderWrites() == 0, "it began again with no fault");
  s.Saw("snapshot.set_a_record_aside");
}

void ASnapshotOutlastsTheCrashOfABackup(Story& s) {
  SnapshotRig rig(s);
  Expect(rig.Step() == "MORE", "the slot is too small");
  const Epoch epoch = s.tablet().epoch;
  s.Crash(s.tablet().members[1]);
  s.AwaitEpochAfter(epoch);
  s.AwaitSettled();
  Expect(rig.FinishUnderWrites() == 0, "it began again, though its owner stayed");
}

void ASnapshotBeginsAgainAtANewOwner(Story& s) {
  SnapshotRig rig(s);
  Expect(rig.Step() == "MORE", "the slot is too small");
  rig.WriteSome();
  const Epoch epoch = s.tablet().epoch;
  s.Crash(s.tablet().Owner());
  s.AwaitEpochAfter(epoch);
  s.AwaitSettled();
  Expect(rig.FinishUnderWrites() == 1, "it did not begin again once");
}

void ASnapshotWaitsForAFillingSlot(Story& s) {
  SnapshotRig rig(s);
  Expect(rig.Step() == "MORE", "the slot is too small");
  auto bulk = s.Lose<SlotPull>();
  s.MoveTo(s.Outsider());
  for (int i = 0; i < 3; ++i) {
    rig.WriteSome();
    rig.Step();
  }
  bulk.Lift();
  rig.FinishUnderWrites();
}

// The old owner is a backup meanwhile, and its copy takes the new owner's writes.
void ASnapshotOutlastsAHandoverAndItsReturn(Story& s) {
  SnapshotRig rig(s);
  Expect(rig.Step() == "MORE", "the slot is too small");
  const Nodes members = s.tablet().members;
  for (const NodeId owner : {members[1], members[0]}) {
    s.MoveTo(NumberOf(owner));
    s.AwaitSettled();
    rig.WriteSome();
  }
  Expect(rig.FinishUnderWrites() == 0, "it began again, though its copy stayed");
}

}  // namespace

std::vector<Script> SnapshotStories() {
  return {
      {"a-snapshot-is-of-one-version", ASnapshotIsOfOneVersion},
      {"a-snapshot-outlasts-the-crash-of-a-backup", ASnapshotOutlastsTheCrashOfABackup},
      {"a-snapshot-begins-again-at-a-new-owner", ASnapshotBeginsAgainAtANewOwner},
      {"a-snapshot-waits-for-a-filling-slot", ASnapshotWaitsForAFillingSlot},
      {"a-snapshot-outlasts-a-handover-and-its-return", ASnapshotOutlastsAHandoverAndItsReturn}};
}

}  // namespace gimbal::sim
