#include "disk/loader.h"

#include <fmt/format.h>

#include <algorithm>
#include <limits>
#include <set>
#include <utility>

#include "base/bytes.h"
#include "base/marks.h"
#include "disk/checked_frame.h"
#include "disk/replay.h"
#include "wire/codec.h"

namespace gimbal {
namespace {

// What a full server held must load again, although it is laid out differently and the files are
// read through buffers. So a load may pass the budget by a little, and writes are refused
// meanwhile.
bool IsOverLimit(const MemoryPool& pool) {
  constexpr size_t kSlackShare = 16;
  constexpr size_t kSlackBytesMin = 16 * kMiB;
  const size_t slack = std::max(pool.Budget() / kSlackShare, kSlackBytesMin);
  return pool.Used() + pool.Overhead() > pool.Budget() + slack;
}

// A member holds a ONCE record for at least this long.
constexpr WallMs kOutcomesHeldMs = 72'000;

struct EndOfStream {
  // The time of the last sound block, which the last file may lack; or else the end of time.
  WallMs at = std::numeric_limits<WallMs>::max();
  // The latest note of kOldThrough in that block's run. Older programs write none.
  std::optional<item::Closed> note;
  uint64_t run = 0;
};

EndOfStream ReadEndOfStream(Folder& folder, std::span<const std::string> files) {
  EndOfStream end;
  const auto last_two = files.last(std::min<size_t>(files.size(), 2));
  folder.ReadEach(last_two, [&](const std::string& /*name*/, const auto& bytes) {
    for (std::string_view rest = bytes.value_or(""); !rest.empty();) {
      const CheckedFrame frame = CheckFrame(FileKind::kLog, rest);
      std::string_view payload = frame.payload;
      BlockHead head;
      if (frame.verdict != CheckedFrame::Verdict::kSound || !Decode(payload, head)) return;
      end.at = std::max<WallMs>(head.written_at, 0);
      if (std::exchange(end.run, head.run) != head.run) end.note.reset();
      Item first;
      auto* closed = Decode(payload, first) ? std::get_if<item::Closed>(&first) : nullptr;
      if (closed != nullptr && closed->copies == item::Closed::kOldThrough) {
        end.note = std::move(*closed);
      }
      rest.remove_prefix(frame.size);
    }
  });
  return end;
}

class Loader {
 public:
  Loader(Folder& folder, const StreamOwner& owner, Store& store, WallMs now)
      : folder_(folder), owner_(owner), store_(store), replay_(store, now) {}

  Loaded Run();
  Replay& replay() { return replay_; }

 private:
  // Returns the files of the server's stream.
  std::vector<std::string> ChooseFiles(const std::vector<std::string>& names);
  bool GoesOn() const { return loaded_.fits && loaded_.refusal.empty(); }

  // These return what is wrong with the file, if anything.
  std::string LoadFile(std::string_view bytes);
  std::string LoadBlock(std::string_view payload);

  void Gap() {
    replay_.Gap();
    loaded_.ends_soundly = false;
  }

  Folder& folder_;
  const StreamOwner& owner_;
  Store& store_;
  Replay replay_;
  Loaded loaded_;
  uint64_t stream_ = 0;
  // Blocks that were written since then are near the end of the stream.
  WallMs near_the_end_from_ = 0;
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
  if (end.note) replay_.SetOldThrough(OldThroughIn(*end.note));
  replay_.SetEnd(end.at);
  near_the_end_from_ = end.at - kOutcomesHeldMs;
  folder_.ReadEach(ours, [&](const std::string& name, const auto& bytes) {
    if (!GoesOn()) return;
    if (!bytes.ok()) {
      // Unlike damage, this can be mended, and the file may hold the only copy.
      loaded_.refusal = "cannot read " + std::string(bytes.status().message());
    } else if (const std::string wrong = LoadFile(*bytes); !wrong.empty()) {
      loaded_.complaints.push_back(folder_.PathOf(name) + " " + wrong);
    }
  });
  if (!GoesOn()) return {.fits = loaded_.fits, .refusal = loaded_.refusal};
  const StreamPosition past_all =
      ours.empty() ? 0 : LogFileName::Parse(ours.back()).value_or(LogFileName{}).position + 1;
  if (past_all > loaded_.end.position) Gap();
  loaded_.end.stream = stream_;
  loaded_.end.position = std::max(loaded_.end.position, past_all) + unread_bytes_;
  loaded_.end.written_at = replay_.SavedAt();
  loaded_.heir_of = replay_.HeirOf();
  if (!loaded_.heir_of.empty()) loaded_.expected_slots = replay_.ExpectedSlots();
  loaded_.old_through = replay_.TakeOldThrough();
  loaded_.torn = replay_.torn();
  loaded_.copies = replay_.TakeCopies();
  return std::move(loaded_);
}

std::string Loader::LoadFile(std::string_view bytes) {
  unread_bytes_ = 0;
  std::string first_wrong = bytes.empty() ? "is empty" : "";
  for (std::string_view rest = bytes; !rest.empty() && GoesOn();) {
    const CheckedFrame frame = CheckFrame(FileKind::kLog, rest);
    const bool sound = frame.verdict == CheckedFrame::Verdict::kSound;
    const std::string wrong(sound ? LoadBlock(frame.payload) : Describe(frame));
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

std::string Loader::LoadBlock(std::string_view payload) {
  BlockHead head;
  std::string_view items = payload;
  const bool is_of_stream = Decode(items, head) && head.stream == stream_;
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
  if (head.position != loaded_.end.position || head.follows != loaded_.end.run) {
    if (loaded_.ends_soundly && head.follows != 0) wrong = "follows data that is missing";
    replay_.Gap();
  }
  const StreamPosition items_at = head.position + (payload.size() - items.size());
  replay_.SetNearTheEnd(head.written_at >= near_the_end_from_);
  store_.SetCluster(head.cluster);
  replay_.SetTime(head.written_at);
  loaded_.end = std::move(head);
  loaded_.end.position += payload.size();
  loaded_.ends_soundly = replay_.Take(items, items_at);
  loaded_.peak_bytes = std::max(loaded_.peak_bytes, store_.NeededBytes());
  while (IsOverLimit(store_.pool()) && store_.HasWork()) store_.Work();
  loaded_.fits = replay_.skips_records() || !IsOverLimit(store_.pool());
  return loaded_.ends_soundly ? wrong : "is malformed";
}

// After a gap, a copy is held beside its next image. A pass that looks ahead can avoid that.
Loaded LoadHoldingNoCopyTwice(Folder& folder, const StreamOwner& owner, Store& store, WallMs now) {
  Loader scout(folder, owner, store, now);
  scout.replay().SkipRecords();
  Loaded seen = scout.Run();
  if (!seen.refusal.empty()) return seen;
  seen.copies.clear();
  Loader loader(folder, owner, store, now);
  loader.replay().Foresee(scout.replay().ended_images());
  Loaded loaded = loader.Run();
  // If the two did not read the same, a copy may have been freed or passed over in vain.
  const bool is_as_foreseen = loader.replay().ended_images() == scout.replay().ended_images() &&
                              loaded.complaints == seen.complaints &&
                              loaded.end.position == seen.end.position;
  if (!is_as_foreseen && loaded.refusal.empty()) return {.fits = false};
  return loaded;
}

}  // namespace

Loaded LoadFolder(Folder& folder, const StreamOwner& owner, Store& store, WallMs now) {
  if (Loaded loaded = Loader(folder, owner, store, now).Run(); loaded.fits) return loaded;
  return LoadHoldingNoCopyTwice(folder, owner, store, now);
}

}  // namespace gimbal
