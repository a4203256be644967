#include "disk/scribe.h"

#include <utility>

#include "base/marks.h"
#include "disk/checked_frame.h"

namespace gimbal {

void Scribe::WriteQueued() {
  std::vector<LogBlock> blocks = queue_.Take();
  if (blocks.empty()) return;
  progress_.done = blocks.back().End();
  std::erase_if(blocks,
                [&](const LogBlock& block) { return block.head.run == progress_.failed_run; });
  if (!blocks.empty()) {
    const absl::Status written = Write(blocks);
    progress_.failure = std::string(written.message());
    if (!written.ok()) {
      Mark("disk.write_failed");
      progress_.failed_run = blocks.back().head.run;
      // After a failed sync nothing can be known of the file.
      open_ = false;
    }
  }
  queue_.Finish(std::move(blocks), progress_);
}

absl::Status Scribe::Write(const std::vector<LogBlock>& blocks) {
  for (const LogBlock& block : blocks) {
    const BlockHead& head = block.head;
    const bool fits = open_ && head.stream == files_.back().stream &&
                      head.position - files_.back().position < file_bytes_;
    absl::Status status = fits ? absl::OkStatus() : BeginFile(head);
    if (status.ok()) {
      status = folder_.Append(FrameHead(FileKind::kLog, block.payload), block.payload);
    }
    if (!status.ok()) return status;
  }
  if (!Planted("disk.never_syncs")) {
    if (absl::Status synced = folder_.Sync(); !synced.ok()) return synced;
  }
  return RemoveBefore(blocks.back().needed_from);
}

absl::Status Scribe::BeginFile(const BlockHead& head) {
  const bool goes_on = open_ && head.stream == files_.back().stream;
  absl::Status status = open_ ? folder_.Sync() : absl::OkStatus();
  if (status.ok() && !goes_on) status = TakeOverFolder(head);
  if (!status.ok()) return status;
  files_.push_back({head.owner.server, head.stream, head.position});
  open_ = true;
  return folder_.Create(files_.back().ToString());
}

absl::Status Scribe::TakeOverFolder(const BlockHead& head) {
  const auto names = folder_.List();
  if (!names.ok()) return names.status();
  files_.clear();
  for (const std::string& name : *names) {
    const auto file = LogFileName::Parse(name);
    if (file && file->server == head.owner.server && file->stream == head.stream) {
      files_.push_back(*file);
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
