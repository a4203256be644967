#include "disk/loader.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <set>
#include <tuple>
#include <utility>

#include "base/bytes.h"
#include "base/check.h"
#include "base/marks.h"
#include "disk/checked_frame.h"
#include "disk/format1.h"
#include "disk/horizons.h"
#include "disk/replay.h"

namespace gimbal {
namespace {

// Decodes the blocks of one stream, in order, whatever their format.
class BlockReader {
 public:
  // The result lasts until the next call.
  const DecodedBlock& Read(const CheckedFrame& frame) {
    is_format1_ = frame.format == 1;
    if (is_format1_) {
      format1_.DecodeBlock(frame.payload, block_);
    } else {
      DecodeBlock(frame.payload, block_);
    }
    return block_;
  }

  // It is said once: not if a later program has written to the stream.
  std::set<Slot> TornInFormat1() const { return is_format1_ ? format1_.torn() : std::set<Slot>(); }

 private:
  bool is_format1_ = false;
  Format1Decoder format1_;
  DecodedBlock block_;
};

struct EndOfStream {
  // The time of the last sound block, which the last file may lack; or else the end of time.
  WallMs at = std::numeric_limits<WallMs>::max();
};

EndOfStream ReadEndOfStream(Folder& folder, std::span<const std::string> files) {
  EndOfStream end;
  BlockReader reader;
  const auto last_two = files.last(std::min<size_t>(files.size(), 2));
  folder.ReadEach(last_two, [&](const std::string& /*name*/, const auto& bytes) {
    for (std::string_view rest = bytes.value_or(""); !rest.empty();) {
      const CheckedFrame frame = CheckFrame(FileKind::kLog, rest);
      if (frame.verdict != CheckedFrame::Verdict::kSound) return;
      const DecodedBlock& block = reader.Read(frame);
      if (block.verdict == DecodedBlock::Verdict::kNoHead) return;
      end.at = std::max<WallMs>(block.head.written_at, 0);
      rest.remove_prefix(frame.size);
    }
  });
  return end;
}

StreamPosition PositionOf(const std::string& file) {
  return LogFileName::Parse(file).value_or(LogFileName{}).position;
}

struct Job {
  Folder& folder;
  const StreamOwner& owner;
  Store& store;
  JointLoad& joint;
};

// One pass through the files.
class Loader {
 public:
  Loader(const Job& job, std::set<CopyName>& set_back, KeyShare keys)
      : folder_(job.folder),
        owner_(job.owner),
        store_(job.store),
        joint_(job.joint),
        replay_(job.store, set_back, keys) {}

  Loaded Run();

 private:
  // Returns the files of the server's stream.
  std::vector<std::string> ChooseFiles(const std::vector<std::string>& names);
  bool GoesOn() const { return loaded_.fits && loaded_.refusal.empty(); }
  // Where a server goes on that starts on the files so far.
  StreamPosition NextPosition() const {
    return std::max(loaded_.end.position, past_names_) + unread_bytes_;
  }

  // These return what is wrong with the file, if anything.
  std::string LoadFile(StreamPosition position, std::string_view bytes);
  std::string LoadBlock(const CheckedFrame& frame);

  void Gap() {
    replay_.Gap();
    loaded_.ends_soundly = false;
  }

  Folder& folder_;
  const StreamOwner& owner_;
  Store& store_;
  JointLoad& joint_;
  BlockReader reader_;
  Replay replay_;
  Loaded loaded_;
  uint64_t stream_ = 0;
  WallMs ended_at_ = 0;
  WallMs keeps_deletions_from_ = 0;
  StreamPosition past_names_ = 0;
  WallMs failed_after_ = 0;
  // Of the latest file, from its first damaged frame to its end.
  size_t unread_bytes_ = 0;
};

std::vector<std::string> Loader::ChooseFiles(const std::vector<std::string>& names) {
  std::vector<std::string> ours;
  std::set<uint64_t> streams;
  std::string other_server;
  for (const std::string& name : names) {
    const auto file = LogFileName::Parse(name);
    if (file && file->server == owner_.server) {
      ours.push_back(name);
      streams.insert(stream_ = file->stream);
      continue;
    }
    if (file) other_server = file->server;
    loaded_.complaints.push_back(folder_.PathOf(name) + " is foreign, and is left where it is");
  }
  if (ours.empty() && !other_server.empty()) {
    loaded_.refusal = fmt::format(
        "{} has the files of server {}, and this is {}: give each server its own --data-dir",
        folder_.PathOf(""), other_server, owner_.server);
  } else if (streams.size() > 1) {
    loaded_.refusal = fmt::format(
        "{} and {} come from different folders: keep the files of only one of them here",
        folder_.PathOf(ours.front()), ours.back());
  }
  return ours;
}

Loaded Loader::Run() {
  const auto names = folder_.List();
  if (!names.ok()) return {.refusal = "cannot read " + std::string(names.status().message())};
  const std::vector<std::string> ours = ChooseFiles(*names);
  if (!GoesOn()) return {.refusal = loaded_.refusal};

  const EndOfStream end = ReadEndOfStream(folder_, ours);
  ended_at_ = end.at;
  keeps_deletions_from_ = end.at - kHorizonAge / 1ms;
  folder_.ReadEach(ours, [&](const std::string& name, const auto& bytes) {
    if (!GoesOn()) return;
    if (!bytes.ok()) {
      // Unlike damage, this can be mended, and the file may hold the only copy.
      loaded_.refusal = "cannot read " + std::string(bytes.status().message());
    } else if (const std::string wrong = LoadFile(PositionOf(name), *bytes); !wrong.empty()) {
      loaded_.complaints.push_back(folder_.PathOf(name) + " " + wrong);
    }
  });
  if (!GoesOn()) return {.fits = loaded_.fits, .refusal = loaded_.refusal};
  if (past_names_ > loaded_.end.position) Gap();
  loaded_.lacks_its_start = !ours.empty() && PositionOf(ours.front()) > 0;
  loaded_.end.stream = stream_;
  loaded_.end.position = NextPosition();
  loaded_.end.written_at = replay_.SavedAt();
  loaded_.heir_of = replay_.HeirOf();
  if (const std::set<Slot> torn = reader_.TornInFormat1(); !torn.empty()) {
    loaded_.complaints.push_back(
        fmt::format("a recovery by an earlier version may have left half a transaction in {} "
                    "slots, from slot {} to slot {}",
                    torn.size(), *torn.begin(), *torn.rbegin()));
  }
  loaded_.copies = replay_.TakeCopies();
  const auto is_outlived = [&](const auto& copy) { return copy->as_of <= failed_after_; };
  if (failed_after_ != 0 && std::ranges::any_of(loaded_.copies, is_outlived) &&
      !Planted("disk.forgets_that_it_was_failing")) {
    loaded_.failed_after = failed_after_;
  }
  const auto is_behind = [](const auto& copy) { return copy->saved.run == 0; };
  if (loaded_.has_hole && std::ranges::any_of(loaded_.copies, is_behind)) {
    // What is written next must not seem to follow from the missing blocks, if they come back.
    loaded_.ends_soundly = false;
    for (const auto& copy : loaded_.copies) copy->saved.run = 0;
  }
  return std::move(loaded_);
}

std::string Loader::LoadFile(StreamPosition position, std::string_view bytes) {
  // A file is begun only when all before it is synced, or has been given up.
  if (position > NextPosition() &&
      CheckFrame(FileKind::kLog, bytes).verdict != CheckedFrame::Verdict::kSound) {
    failed_after_ = replay_.NoteFailure();
  }
  past_names_ = position + 1;
  unread_bytes_ = 0;
  std::string first_wrong = bytes.empty() ? "is empty" : "";
  for (std::string_view rest = bytes; !rest.empty() && GoesOn();) {
    const CheckedFrame frame = CheckFrame(FileKind::kLog, rest);
    const bool sound = frame.verdict == CheckedFrame::Verdict::kSound;
    const std::string wrong(sound ? LoadBlock(frame) : Describe(frame));
    if (first_wrong.empty() && !wrong.empty()) {
      first_wrong = fmt::format("{} at byte {}", wrong, bytes.size() - rest.size());
    }
    if (!sound) {
      // Nothing shows where the next frame begins, so the rest of the file is part of the gap.
      Mark("disk.found_damage");
      Gap();
      unread_bytes_ = rest.size();
      break;
    }
    rest.remove_prefix(frame.size);
  }
  return first_wrong;
}

std::string Loader::LoadBlock(const CheckedFrame& frame) {
  using enum DecodedBlock::Verdict;
  const DecodedBlock& block = reader_.Read(frame);
  const BlockHead& head = block.head;
  const bool is_of_stream = block.verdict != kNoHead && head.stream == stream_;
  if (is_of_stream && block.verdict == kUnknownItem) {
    loaded_.refusal = fmt::format(
        "{} has data that only a later version of Gimbal can read: start the server with that",
        folder_.PathOf(""));
    return "";
  }
  if (is_of_stream && head.owner != owner_) {
    // The files or their folder have been renamed.
    loaded_.refusal =
        fmt::format("{} has the files of shard {} of server {}: put them back where they were",
                    folder_.PathOf(""), head.owner.shard, head.owner.server);
    return "";
  }
  if (!is_of_stream || head.position < loaded_.end.position) {
    Gap();
    return "has foreign data";
  }
  std::string wrong;
  if (head.run != loaded_.end.run) replay_.EndRun();
  if (head.position != loaded_.end.position || head.follows != loaded_.end.run) {
    if (loaded_.ends_soundly && head.follows != 0) wrong = "follows data that is missing";
    loaded_.has_hole |= loaded_.end.run != 0 && head.follows != 0;
    replay_.Gap();
  }
  // Format 1 has no floors, and does not show which outcomes its shard had erased.
  replay_.LeaveOutOutcomesExpiredBy(frame.format == 1 ? ended_at_ : 0);
  loaded_.ends_in_format1 = frame.format == 1;
  replay_.SetIsFormat1(loaded_.ends_in_format1);
  replay_.SetKeepsDeletions(head.written_at >= keeps_deletions_from_);
  store_.SetCluster(head.cluster);
  replay_.SetTime(head.written_at);
  loaded_.end = head;
  loaded_.end.position += frame.payload.size();
  loaded_.ends_soundly = replay_.Take(block.items) && block.verdict == kSound;
  if (!loaded_.ends_soundly) replay_.Gap();
  loaded_.peak_bytes = std::max(loaded_.peak_bytes, store_.NeededBytes());
  if (JointLoad::IsOverLimit(store_.pool())) replay_.ForgetDeletions();
  loaded_.fits = joint_.MakeRoom(store_);
  return loaded_.ends_soundly ? wrong : "is malformed";
}

Loaded LoadShare(const Job& job, KeyShare keys) {
  std::set<CopyName> set_back;
  if (Loaded loaded = Loader(job, set_back, keys).Run(); set_back.empty() || !loaded.fits)
    return loaded;
  return Loader(job, set_back, keys).Run();
}

// No record is held twice for long.
void MoveRecords(const Job& job, SlotStore& from, SlotStore& to) {
  std::string bytes;
  LogCursor cursor{};
  for (bool ended = false; !ended; bytes.clear()) {
    ended = from.Export(cursor, 256 * kKiB, {}, bytes);
    CHECK(to.MergeBulk(bytes));
    std::string_view run = bytes;
    while (const std::optional<Record> record = TakeRecord(run)) from.Erase(record->key);
    job.joint.MakeRoom(job.store);
  }
  to.EndRestoring();
}

bool HaveReadTheSame(const Loaded& one, const Loaded& other) {
  const auto state = [](const std::unique_ptr<Copy>& copy) {
    return std::tuple(copy->slot, copy->id, copy->installed, copy->since, copy->through);
  };
  return one.complaints == other.complaints && one.end.position == other.end.position &&
         std::ranges::equal(one.copies, other.copies, {}, state, state);
}

// A replay holds data that is deleted later in the stream, and after a gap a copy beside its next
// image. A pass for a share of the keys holds only that share of them. The share is halved whenever
// a pass does not fit.
Loaded LoadInShares(const Job& job) {
  Loaded all;
  for (KeyShare keys; keys.first < KeyShare::kParts;) {
    const size_t held = job.store.NeededBytes();
    Loaded share = LoadShare(job, keys);
    if (!share.refusal.empty() || (!share.fits && keys.count == 1)) return share;
    if (!share.fits) {
      keys.count /= 2;
      continue;
    }
    if (keys.first == 0) {
      all = std::move(share);
    } else if (HaveReadTheSame(all, share)) {
      all.peak_bytes += share.peak_bytes - std::min(share.peak_bytes, held);
      for (size_t i = 0; i < all.copies.size(); ++i) {
        MoveRecords(job, *share.copies[i]->records, *all.copies[i]->records);
        share.copies[i].reset();
      }
    } else {
      return {.refusal = job.folder.PathOf("") + " gave other bytes when it was read again"};
    }
    keys.first += keys.count;
  }
  return all;
}

}  // namespace

Loaded LoadFolder(Folder& folder, const StreamOwner& owner, Store& store, JointLoad* joint) {
  JointLoad alone(1);
  const Job job{folder, owner, store, joint == nullptr ? alone : *joint};
  Loaded loaded = LoadShare(job, {});
  job.joint.Finish(store, loaded.copies, [&] {
    if (!loaded.fits) loaded = LoadInShares(job);
    return loaded.fits;
  });
  return loaded;
}

}  // namespace gimbal
