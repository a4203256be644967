#pragma once

#include <absl/functional/function_ref.h>
#include <absl/status/statusor.h>

#include <memory>
#include <span>
#include <string_view>
#include <vector>

#include "transfer/file/piece.h"
#include "transfer/progress.h"

namespace gimbal::transfer {

// Knows one kind of file, whose bytes it has been given. Several threads call it at once.
class FileReader {
 public:
  // A place between two items.
  struct Place {
    size_t offset = 0;
    // What must be known of all before it, such as how many commands that has.
    uint64_t context = 0;
  };

  virtual ~FileReader() = default;

  // That of the first item.
  virtual Place Start() const = 0;
  // Quickly finds one that is at least so many bytes further on. It gives the end of the file if
  // there is none, and may do so if Read() is going to fail.
  virtual Place Skip(Place from, size_t bytes) const = 0;
  // The error names the line or the byte.
  virtual absl::Status Read(Place from, size_t end, PieceBuilder& piece) const = 0;
};

// The reader lasts no longer than the bytes. It fails if a header is bad.
using OpenedReader = absl::StatusOr<std::unique_ptr<FileReader>>;

// Reads a file on several threads, and has it stored a window of pieces at a time.
class Windows {
 public:
  // Reading counts as this much of an import's progress.
  static constexpr double kShareOfReading = 0.2;

  // A window of the default size has 16 KiB for each slot, which makes the cost of a request small
  // beside that of its items.
  Windows(const FileReader& reader, size_t file_bytes, size_t threads, Progress& progress,
          size_t window_bytes = size_t{256} << 20);

  // Reads the whole file, and keeps its first window. The error is that of the earliest bad item.
  absl::Status Check();
  // After Check(). `store` also gets the share of the progress that is its to add.
  using Store = absl::FunctionRef<absl::Status(std::span<Piece> window, double share)>;
  absl::Status StoreEach(Store store);

 private:
  enum class Reach : uint8_t { kTheWindow, kTheWholeFile };

  // The window that begins with the piece of that number.
  absl::StatusOr<std::vector<Piece>> ReadFrom(size_t first, Reach reach);
  double ShareOf(size_t bytes) const {
    return static_cast<double>(bytes) / static_cast<double>(file_bytes_);
  }

  const FileReader& reader_;
  const size_t file_bytes_;
  const size_t window_bytes_;
  const size_t piece_bytes_;
  const size_t threads_;
  Progress& progress_;
  // Where each piece begins, as far as that is known, and then where the last ends.
  std::vector<FileReader::Place> places_;
  std::vector<Piece> first_window_;
};

}  // namespace gimbal::transfer
