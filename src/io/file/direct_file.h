#pragma once

// Files that bypass the page cache, where the file system allows that. The memory is for the data
// itself, and filling and flushing the cache costs several times what the transfer does. Failures
// leave their reason in errno.

#include <cstddef>
#include <filesystem>
#include <memory>
#include <optional>
#include <span>
#include <string_view>

#include "io/descriptor.h"

namespace gimbal {

// Memory that a disk can transfer to and from. Only the part that has been touched is resident.
class PageBuffer {
 public:
  // Room for that many bytes, rounded up to whole pages, or empty. A larger size than any before
  // loses the contents.
  std::span<char> Reserve(size_t bytes);

 private:
  struct Unmap {
    size_t bytes;
    void operator()(char* pages) const;
  };

  std::unique_ptr<char, Unmap> pages_{nullptr, Unmap{0}};
};

// The whole file, which is synced too: a killed process may have left it unsynced, and what is
// written next will count on it.
std::optional<std::string_view> ReadDirectly(const std::filesystem::path& path, PageBuffer& buffer);

// Writes one file after another, from the start.
class DirectWriter {
 public:
  bool Create(const std::filesystem::path& path);
  // Waits for the disk, but may hold back the last part of a page until Sync().
  bool Append(std::span<const std::string_view> pieces);
  bool Sync();

 private:
  bool WriteWholePages();

  Descriptor direct_;
  // For the end of the file, which is not a whole page.
  Descriptor cached_;
  // What follows the file's whole pages, of which there are `written_` bytes.
  PageBuffer buffer_;
  std::span<char> stage_;
  size_t staged_ = 0;
  size_t written_ = 0;
};

}  // namespace gimbal
