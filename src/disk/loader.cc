#include "disk/loader.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <utility>

#include "base/bytes.h"
#include "base/marks.h"
#include "disk/checked_frame.h"
#include "disk/replay.h"
#include "wire/codec.h"

namespace gimbal {
namespace {

// Should files of several of the server's streams be mixed, the one with the most.
uint64_t ChooseStream(const std::vector<std::string>& names, const std::string& server) {
  std::map<uint64_t, size_t> files;
  for (const std::string& name : names) {
    const auto file = LogFileName::Parse(name);
    if (file && file->server == server) ++files[file->stream];
  }
  const auto most = std::ranges::max_element(files, {}, [](const auto& at) { return at.second; });
  return most == files.end() ? 0 : most->first;
}

// What a full server held must load again, although it is laid out differently and the files are
// read through buffers. So a load may pass the budget by a little, and writes are refused
// meanwhile.
bool IsOverLimit(const MemoryPool& pool) {
  constexpr size_t kSlackShare = 16;
  constexpr size_t kSlackBytesMin = 16 * kMiB;
  const size_t slack = std::max(pool.Budget() / kSlackShare, kSlackBytesMin);
  return pool.Used() + pool.Overhead() > pool.Budget() + slack;
}

class Loader {
 public:
  Loader(Folder& folder, const StreamOwner& owner, Store& store, WallMs now)
      : folder_(folder), owner_(owner), store_(store), replay_(store, now) {}

  Loaded Run();

 private:
  // These return what is wrong with the file, if anything.
  std::string LoadFile(const absl::StatusOr<std::string_view>& bytes);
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
  // Of the latest file, from its first damaged frame to its end.
  size_t unread_bytes_ = 0;
};

Loaded Loader::Run() {
  const auto names = folder_.List();
  if (!names.ok()) return {.complaints = {std::string(names.status().message())}};
  stream_ = ChooseStream(*names, owner_.server);

  const auto complain = [this](const std::string& name, const std::string& wrong) {
    if (!wrong.empty()) loaded_.complaints.push_back(folder_.PathOf(name) + " " + wrong);
  };
  std::vector<std::string> ours;
  StreamPosition past_all = 0;
  for (const std::string& name : *names) {
    const auto file = LogFileName::Parse(name);
    if (file && file->IsOf(owner_.server, stream_)) {
      ours.push_back(name);
      past_all = file->position + 1;
    } else {
      complain(name, "is foreign, and is set aside");
    }
  }
  folder_.ReadEach(
      ours, [&](const std::string& name, const auto& bytes) { complain(name, LoadFile(bytes)); });
  if (!loaded_.fits) return {.fits = false};
  if (past_all > loaded_.end.position) Gap();
  loaded_.end.stream = stream_;
  loaded_.end.position = std::max(loaded_.end.position, past_all) + unread_bytes_;
  loaded_.heir_of = replay_.HeirOf();
  loaded_.copies = replay_.TakeCopies();
  return std::move(loaded_);
}

std::string Loader::LoadFile(const absl::StatusOr<std::string_view>& bytes) {
  unread_bytes_ = 0;
  if (!bytes.ok()) {
    Gap();
    return fmt::format("cannot be read ({})", std::string(bytes.status().message()));
  }
  std::string first_wrong = bytes->empty() ? "is empty" : "";
  for (std::string_view rest = *bytes; !rest.empty() && loaded_.fits;) {
    const CheckedFrame frame = CheckFrame(FileKind::kLog, rest);
    const bool sound = frame.verdict == CheckedFrame::Verdict::kSound;
    const std::string wrong(sound ? LoadBlock(frame.payload) : Describe(frame));
    if (first_wrong.empty() && !wrong.empty()) {
      first_wrong = fmt::format("{} at byte {}", wrong, bytes->size() - rest.size());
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
  if (!Decode(items, head) || head.owner != owner_ || head.stream != stream_ ||
      head.position < loaded_.end.position) {
    Gap();
    return "has foreign data";
  }
  std::string wrong;
  if (head.position != loaded_.end.position || head.follows != loaded_.end.run) {
    if (loaded_.ends_soundly && head.follows != 0) wrong = "follows data that is missing";
    replay_.Gap();
  }
  const StreamPosition items_at = head.position + (payload.size() - items.size());
  store_.SetCluster(head.cluster);
  loaded_.end = std::move(head);
  loaded_.end.position += payload.size();
  loaded_.ends_soundly = replay_.Take(items, items_at);
  while (IsOverLimit(store_.pool()) && store_.HasWork()) store_.Work();
  loaded_.fits = !IsOverLimit(store_.pool());
  return loaded_.ends_soundly ? wrong : "is malformed";
}

}  // namespace

Loaded LoadFolder(Folder& folder, const StreamOwner& owner, Store& store, WallMs now) {
  return Loader(folder, owner, store, now).Run();
}

}  // namespace gimbal
