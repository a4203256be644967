#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <string>

namespace gimbal {

// The addresses of one region, and the memory behind them. That is either private to the process,
// or a file in memory without a name, which lasts for as long as some process has it open. See
// journal/keeping-memory.md.
class Pages {
 public:
  // These return null if the kernel refuses, and errno then says why.
  static std::shared_ptr<Pages> Private(size_t capacity);
  static std::shared_ptr<Pages> Shared(size_t capacity);
  // Takes over the file of earlier ones, which keeps its contents and grows if it must.
  static std::shared_ptr<Pages> OfFile(int file, size_t capacity);

  // Empty if Shared() would serve as well as Private().
  static std::string WhyNotShared(size_t capacity, bool needs_huge_pages);

  Pages(const Pages&) = delete;
  Pages& operator=(const Pages&) = delete;
  ~Pages();

  char* Base() const { return base_; }
  size_t Capacity() const { return capacity_; }
  bool IsShared() const { return file_ >= 0; }
  int file() const { return file_; }
  // One page before the others, in which a process can tell the next what they hold.
  std::span<char> Label() const;

  void UseHugePagesFrom(size_t offset);
  // By default Linux gives shared memory a huge page only when it is asked for that very one. This
  // asks, and keeps what the small pages there hold. Whoever touches them meanwhile has to wait.
  bool MakeHuge(size_t offset);
  // They read as zeros afterwards.
  void GiveBack(size_t from, size_t to);

 private:
  Pages(int file, size_t capacity);

  const int file_;
  const size_t capacity_;
  void* const mapping_;
  char* base_ = nullptr;
};

// A store's pages, as its process left them at a clean stop.
struct KeptPages {
  std::shared_ptr<Pages> pages;
  // Nothing above this counts.
  size_t top = 0;
  // Those below this need not be made huge.
  size_t huge_until = 0;
  // Where the notes lie that say what the rest holds.
  size_t notes_at = 0;
  size_t notes_bytes = 0;
};

}  // namespace gimbal
