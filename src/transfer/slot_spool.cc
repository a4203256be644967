#include "transfer/slot_spool.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdlib>

#include "transfer/backup_file.h"

namespace gimbal::transfer {
namespace {

// Each run has whole pages, so that it can be mapped and freed by itself.
size_t InWholePages(size_t bytes) {
  const auto page = static_cast<size_t>(getpagesize());
  return (bytes + page - 1) / page * page;
}

}  // namespace

absl::StatusOr<SlotSpool> SlotSpool::Create(const std::filesystem::path& beside) {
  std::string name = beside.string() + ".partial-XXXXXX";
  const int descriptor = mkostemp(name.data(), O_CLOEXEC);
  if (descriptor < 0) return FileFailure(beside);
  unlink(name.c_str());
  return SlotSpool(Descriptor(descriptor), beside);
}

absl::Status SlotSpool::Add(Slot slot, std::string_view run) {
  if (run.empty()) return absl::OkStatus();
  for (size_t done = 0; done < run.size();) {
    const ssize_t written =
        pwrite(file_.get(), run.data() + done, run.size() - done, static_cast<off_t>(end_ + done));
    if (written <= 0) return FileFailure(name_);
    done += written;
  }
  extents_[slot].push_back({end_, run.size()});
  end_ += InWholePages(run.size());
  return absl::OkStatus();
}

// If the file system cannot make holes, the room comes back when the backup ends.
void SlotSpool::Discard(Slot slot) {
  const auto discarded = extents_.extract(slot);
  if (!discarded) return;
  for (const Extent& extent : discarded.mapped()) {
    fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
              static_cast<off_t>(extent.offset), static_cast<off_t>(InWholePages(extent.bytes)));
  }
  if (extents_.empty()) end_ = 0;
}

absl::Status SlotSpool::Take(Slot slot, std::string_view last_run, Use use) {
  const auto found = extents_.find(slot);
  if (found == extents_.end()) return use({&last_run, 1});
  const std::vector<Extent>& extents = found->second;
  const size_t first = extents.front().offset;
  const size_t bytes = extents.back().offset + extents.back().bytes - first;
  void* mapped =
      mmap(nullptr, bytes, PROT_READ, MAP_SHARED, file_.get(), static_cast<off_t>(first));
  if (mapped == MAP_FAILED) return FileFailure(name_);
  std::vector<std::string_view> runs;
  runs.reserve(extents.size() + 1);
  for (const Extent& extent : extents) {
    runs.emplace_back(static_cast<const char*>(mapped) + extent.offset - first, extent.bytes);
  }
  runs.push_back(last_run);
  absl::Status used = use(runs);
  munmap(mapped, bytes);
  Discard(slot);
  return used;
}

}  // namespace gimbal::transfer
