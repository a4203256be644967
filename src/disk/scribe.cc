#include "disk/scribe.h"

#include <fmt/format.h>

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/bytes.h"
#include "base/marks.h"
#include "disk/checked_frame.h"

namespace gimbal {
namespace {

// This thread may share a core with a shard, and keeps it from one wait for the disk to the next.
// So a write is of one block, some tens of microseconds, and only a backlog makes it larger.
constexpr size_t kWritesPerSync = 16;
// Ten times a second at least, so a gigabyte of files takes a second.
constexpr size_t kFilesCheckedAtOnce = 8;

}  // namespace

void Scribe::WriteQueued() {
  std::vector<LogBlock> blocks = queue_.Take();
  if (blocks.empty()) {
    const absl::Status there = CheckFilesAreThere(kFilesCheckedAtOnce);
    if (there.ok()) return;
    Fail(there);
    return queue_.Finish({}, progress_);
  }
  progress_.done = blocks.back().End();
  std::erase_if(blocks,
                [&](const LogBlock& block) { return block.head.run == progress_.failed_run; });
  if (!blocks.empty()) {
    if (progress_.failure.empty()) rooms_seen_ = rooms_found_;
    progress_.room_if_afresh = 0;
    last_run_ = blocks.back().head.run;
    const absl::Status written = Write(blocks);
    written.ok() ? progress_.failure.clear() : Fail(written);
  }
  queue_.Finish(std::move(blocks), progress_);
}

void Scribe::Fail(const absl::Status& why) {
  Mark("disk.write_failed");
  progress_.failure = std::string(why.message());
  progress_.failed_run = last_run_;
  // After a failed sync nothing can be known of the file.
  open_ = false;
}

absl::Status Scribe::CheckFilesAreThere(size_t count) {
  if (!open_ || Planted("disk.misses_no_file")) return absl::OkStatus();
  const size_t older = files_.size() - 1;
  for (size_t i = 0; i <= std::min(count, older); ++i) {
    const std::string name = files_[i == 0 ? older : files_checked_++ % older].ToString();
    if (folder_.Lacks(name)) return absl::DataLossError(folder_.PathOf(name) + " has been removed");
  }
  return absl::OkStatus();
}

absl::Status Scribe::Write(std::span<const LogBlock> blocks) {
  const size_t at_once = (blocks.size() + kWritesPerSync - 1) / kWritesPerSync;
  for (std::span rest = blocks; !rest.empty();) {
    absl::Status status = Fits(rest.front()) ? absl::OkStatus() : BeginFile(rest.front().head);
    // A new file comes first, since it gives back the room of one that was never synced.
    if (status.ok() && rest.size() == blocks.size() && !progress_.failure.empty()) {
      status = FindRoomToCatchUp(blocks.back());
    }
    size_t count = 1;
    while (count < std::min(at_once, rest.size()) && Fits(rest[count])) ++count;
    if (status.ok()) status = Append(rest.first(count));
    if (!status.ok()) return status;
    rest = rest.subspan(count);
  }
  if (!Planted("disk.never_syncs")) {
    if (absl::Status synced = folder_.Sync(); !synced.ok()) return synced;
  }
  if (absl::Status gone = RemoveBefore(blocks.back().needed_from); !gone.ok()) return gone;
  return CheckFilesAreThere(blocks.back().checks_all_files ? files_.size() : kFilesCheckedAtOnce);
}

// After a failure no file can go until one run has swept every copy. So a run that cannot get that
// far would take whatever room has been made, for good.
absl::Status Scribe::CheckRoomToCatchUp(size_t needed) {
  // A shard with no copies has nothing to catch up, and so learns nothing about the others' room.
  if (needed == 0) return absl::OkStatus();
  if (folder_.FreeBytes() >= needed) ++rooms_found_;
  // The first to find the room takes its own part, and the rest is for the others.
  const uint64_t found = rooms_found_;
  if (std::exchange(rooms_seen_, found) != found) return absl::OkStatus();
  return absl::UnavailableError(
      fmt::format("{}: No space left to catch up, which needs {} MiB free", folder_.PathOf(""),
                  RoundUp(needed, kMiB) / kMiB));
}

absl::Status Scribe::FindRoomToCatchUp(const LogBlock& latest) {
  absl::Status room = CheckRoomToCatchUp(latest.room_to_catch_up);
  if (room.ok()) return room;
  if (latest.may_start_afresh) {
    Mark("disk.started_afresh");
    return RemoveBefore(files_.back().position);
  }
  progress_.room_if_afresh = folder_.FreeBytes();
  for (const LogFileName& file : files_)
    progress_.room_if_afresh += folder_.SizeOf(file.ToString());
  return room;
}

bool Scribe::Fits(const LogBlock& block) const {
  return open_ && block.head.stream == files_.back().stream &&
         block.head.position - files_.back().position < file_bytes_;
}

absl::Status Scribe::Append(std::span<const LogBlock> blocks) {
  std::deque<std::string> heads;
  std::vector<std::string_view> pieces;
  for (const LogBlock& block : blocks) {
    pieces.emplace_back(heads.emplace_back(FrameHead(FileKind::kLog, block.payload)));
    pieces.emplace_back(block.payload);
  }
  return folder_.Append(pieces);
}

absl::Status Scribe::BeginFile(const BlockHead& head) {
  const bool goes_on = open_ && head.stream == files_.back().stream;
  absl::Status status = open_ ? folder_.Sync() : absl::OkStatus();
  if (status.ok() && !goes_on) status = TakeOverFolder(head);
  if (!status.ok()) return status;
  files_.push_back({head.owner.server, head.stream, head.position});
  open_ = true;
  status = folder_.Create(files_.back().ToString());
  // That has removed the file of a failed try, if it was never synced.
  if (!progress_.failure.empty() && files_.size() > 1 &&
      folder_.Lacks(files_.end()[-2].ToString())) {
    files_.erase(files_.end() - 2);
  }
  return status;
}

absl::Status Scribe::TakeOverFolder(const BlockHead& head) {
  const auto names = folder_.List();
  if (!names.ok()) return names.status();
  std::vector<std::string> expected;
  std::ranges::set_union(*names, std::exchange(names_at_start_, {}), std::back_inserter(expected));
  files_.clear();
  for (const std::string& name : expected) {
    const auto file = LogFileName::Parse(name);
    if (!file || file->server != head.owner.server) continue;
    if (file->stream == head.stream) {
      files_.push_back(*file);
    } else if (!std::ranges::binary_search(*names, name)) {
      continue;
    } else if (absl::Status aside = folder_.SetAside(name); !aside.ok()) {
      return aside;
    }
  }
  return absl::OkStatus();
}

absl::Status Scribe::RemoveBefore(StreamPosition position) {
  while (files_.size() > 1 && files_[1].position <= position) {
    Mark("disk.removed_a_file");
    if (absl::Status gone = folder_.Remove(files_.front().ToString()); !gone.ok()) return gone;
    files_.pop_front();
  }
  return absl::OkStatus();
}

}  // namespace gimbal
