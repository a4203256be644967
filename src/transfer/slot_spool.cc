#include "transfer/slot_spool.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <unistd.h>

#include <cstdlib>
#include <utility>

#include "transfer/backup_file.h"

namespace gimbal::transfer {
namespace {

constexpr size_t kSpoolMemoryMax = size_t{32} << 20;

// Each run has whole pages, so that it can be mapped and freed by itself.
size_t InWholePages(size_t bytes) {
  const auto page = static_cast<size_t>(getpagesize());
  return (bytes + page - 1) / page * page;
}

}  // namespace

absl::Status SlotSpool::Create(const std::filesystem::path& beside) {
  std::string name = beside.string() + ".partial-XXXXXX";
  file_ = Descriptor(mkostemp(name.data(), O_CLOEXEC));
  if (!file_.valid()) return FileFailure(beside);
  unlink(name.c_str());
  name_ = beside;
  return absl::OkStatus();
}

absl::Status SlotSpool::Add(Slot slot, std::string_view run) {
  if (run.empty()) return absl::OkStatus();
  if (bytes_in_memory_ + run.size() <= kSpoolMemoryMax) {
    bytes_in_memory_ += slots_[slot].in_memory.emplace_back(run).size();
    return absl::OkStatus();
  }
  std::unique_lock lock(mutex_);
  const size_t offset = std::exchange(end_, end_ + InWholePages(run.size()));
  ++extents_;
  lock.unlock();
  slots_[slot].in_the_file.push_back({offset, run.size()});
  for (size_t done = 0; done < run.size();) {
    const ssize_t written = pwrite(file_.get(), run.data() + done, run.size() - done,
                                   static_cast<off_t>(offset + done));
    if (written <= 0) return FileFailure(name_);
    done += written;
  }
  return absl::OkStatus();
}

// If the file system cannot make holes, the room comes back when the backup ends.
void SlotSpool::Discard(Slot slot) {
  const Runs discarded = std::exchange(slots_[slot], {});
  for (const std::string& run : discarded.in_memory) bytes_in_memory_ -= run.size();
  for (const Extent& extent : discarded.in_the_file) {
    fallocate(file_.get(), FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE,
              static_cast<off_t>(extent.offset), static_cast<off_t>(InWholePages(extent.bytes)));
  }
  const std::scoped_lock lock(mutex_);
  extents_ -= discarded.in_the_file.size();
  if (extents_ == 0) end_ = 0;
}

absl::Status SlotSpool::Take(Slot slot, std::string_view last_run, Use use) {
  std::vector<std::string_view> runs(slots_[slot].in_memory.begin(), slots_[slot].in_memory.end());
  runs.push_back(last_run);
  const std::vector<Extent>& extents = slots_[slot].in_the_file;
  const size_t first = extents.empty() ? 0 : extents.front().offset;
  const size_t bytes = extents.empty() ? 0 : extents.back().offset + extents.back().bytes - first;
  void* mapped = nullptr;
  if (bytes > 0) {
    mapped = mmap(nullptr, bytes, PROT_READ, MAP_SHARED, file_.get(), static_cast<off_t>(first));
    if (mapped == MAP_FAILED) return FileFailure(name_);
  }
  for (const Extent& extent : extents) {
    runs.emplace_back(static_cast<const char*>(mapped) + extent.offset - first, extent.bytes);
  }
  absl::Status used = use(runs);
  if (bytes > 0) munmap(mapped, bytes);
  Discard(slot);
  return used;
}

}  // namespace gimbal::transfer
