#include "transfer/file/file_reader.h"

#include <algorithm>
#include <future>
#include <mutex>

#include "transfer/file/input.h"
#include "transfer/threads.h"

namespace gimbal::transfer {
namespace {

// Large enough to have an item or two of each slot, and small enough to be sorted in the cache.
constexpr size_t kPieceBytesMax = size_t{4} << 20;
constexpr size_t kPieceBytesMin = size_t{256} << 10;

}  // namespace

Windows::Windows(const FileReader& reader, size_t file_bytes, size_t threads, Progress& progress,
                 size_t window_bytes)
    : reader_(reader),
      file_bytes_(file_bytes),
      window_bytes_(window_bytes),
      piece_bytes_(std::min(std::clamp(file_bytes / threads, kPieceBytesMin, kPieceBytesMax),
                            window_bytes / 8)),
      threads_(std::min(threads, file_bytes / piece_bytes_ + 1)),
      progress_(progress) {}

absl::StatusOr<std::vector<Piece>> Windows::ReadFrom(size_t first, Reach reach) {
  std::mutex mutex;
  size_t next = first;
  std::vector<Piece> window;
  size_t kept_bytes = 0;
  std::pair<size_t, absl::Status> first_failure{SIZE_MAX, {}};

  RunOnThreads(threads_, [&](size_t /*thread*/) {
    PieceBuilder builder;
    std::unique_lock lock(mutex);
    while (places_[next].offset < file_bytes_ && first_failure.second.ok()) {
      const bool keeps = kept_bytes < window_bytes_;
      if (!keeps && reach == Reach::kTheWindow) break;
      const size_t index = next++;
      const FileReader::Place begin = places_[index];
      if (next == places_.size()) places_.push_back(reader_.Skip(begin, piece_bytes_));
      const size_t bytes = places_[next].offset - begin.offset;
      if (keeps) {
        window.emplace_back();
        kept_bytes += bytes;
      }
      lock.unlock();

      builder.Begin(keeps);
      const absl::Status read = reader_.Read(begin, begin.offset + bytes, builder);
      Piece piece = keeps ? builder.Finish() : Piece{};
      piece.file_bytes = bytes;
      piece.first_number = begin.context + 1;
      if (reach == Reach::kTheWholeFile) progress_.Add(kShareOfReading * ShareOf(bytes));

      lock.lock();
      if (!read.ok() && index < first_failure.first) first_failure = {index, read};
      if (!keeps) continue;
      // What was compressed in the file is larger now.
      kept_bytes += std::max(piece.items.size(), bytes) - bytes;
      window[index - first] = std::move(piece);
    }
  });
  if (!first_failure.second.ok()) return first_failure.second;
  return window;
}

absl::Status Windows::Check() {
  places_ = {reader_.Start()};
  absl::StatusOr<std::vector<Piece>> first = ReadFrom(0, Reach::kTheWholeFile);
  if (!first.ok()) return first.status();
  first_window_ = *std::move(first);
  return absl::OkStatus();
}

// Each window is read while the one before it is stored.
absl::Status Windows::StoreEach(Store store) {
  size_t pieces_read = 0;
  for (std::vector<Piece> window = std::move(first_window_); !window.empty();) {
    pieces_read += window.size();
    auto reading =
        std::async(std::launch::async, &Windows::ReadFrom, this, pieces_read, Reach::kTheWindow);
    size_t bytes = 0;
    for (const Piece& piece : window) bytes += piece.file_bytes;
    if (absl::Status stored = store(window, (1 - kShareOfReading) * ShareOf(bytes)); !stored.ok())
      return stored;
    absl::StatusOr<std::vector<Piece>> next = reading.get();
    if (!next.ok()) return At("the file has changed since it was checked", next.status());
    window = *std::move(next);
  }
  return absl::OkStatus();
}

}  // namespace gimbal::transfer
