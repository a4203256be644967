#pragma once

#include <absl/status/statusor.h>

#include <cstddef>
#include <filesystem>
#include <span>

#include "io/descriptor.h"

namespace gimbal {

// Puts a file without a name behind some memory, piece by piece. Addresses and contents stay as
// they are, but the kernel can then take the pages for others, and reads them back on demand.
class SpillFile {
 public:
  // `memory` must begin at a page. The space is taken at once, and is free again when the last
  // process that maps it has ended.
  static absl::StatusOr<SpillFile> Create(const std::filesystem::path& folder,
                                          std::span<char> memory);

  bool IsDone() const { return done_ == memory_.size(); }

  // Waits for the disk. The memory may change meanwhile.
  absl::Status WritePiece();
  // Takes a few milliseconds, in which others may only read the memory. If the piece has changed
  // since it was written, this does nothing, and it must be written again.
  void MapPiece();

 private:
  SpillFile(Descriptor file, std::span<char> memory) : file_(std::move(file)), memory_(memory) {}

  std::span<char> Piece() const;

  Descriptor file_;
  std::span<char> memory_;
  size_t done_ = 0;
};

}  // namespace gimbal
