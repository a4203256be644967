#include "transfer/file/file_reader.h"

#include <algorithm>
#include <deque>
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

absl::StatusOr<Windows::Window> Windows::ReadFrom(FileReader::Place from, Reach reach) {
  std::mutex mutex;
  FileReader::Place next = from;
  Window window{.end = from};
  size_t kept_bytes = 0;
  std::pair<size_t, absl::Status> first_failure{SIZE_MAX, {}};

  RunOnThreads(threads_, [&](size_t /*thread*/) {
    PieceBuilder builder;
    std::unique_lock lock(mutex);
    while (next.offset < file_bytes_ && first_failure.second.ok()) {
      const bool keeps = kept_bytes < window_bytes_;
      if (!keeps && reach == Reach::kTheWindow) break;
      const FileReader::Place begin = std::exchange(next, reader_.Skip(next, piece_bytes_));
      const size_t end = next.offset;
      const size_t index = window.pieces.size();
      if (keeps) {
        window.pieces.emplace_back();
        window.end = next;
      }
      lock.unlock();

      const absl::Status read = reader_.Read(begin, end, builder);
      Piece piece = keeps ? builder.Finish() : Piece{};
      builder.Clear();
      piece.file_bytes = end - begin.offset;
      piece.first_number = begin.context + 1;
      if (reach == Reach::kTheWholeFile) {
        progress_.Add(kShareOfReading * static_cast<double>(piece.file_bytes) /
                      static_cast<double>(file_bytes_));
      }

      lock.lock();
      if (!read.ok() && begin.offset < first_failure.first) first_failure = {begin.offset, read};
      if (!keeps) continue;
      kept_bytes += std::max(piece.items.size(), piece.file_bytes);
      window.pieces[index] = std::move(piece);
    }
  });
  if (!first_failure.second.ok()) return first_failure.second;
  return window;
}

absl::Status Windows::Check() {
  absl::StatusOr<Window> first = ReadFrom(reader_.Start(), Reach::kTheWholeFile);
  if (!first.ok()) return first.status();
  first_ = *std::move(first);
  return absl::OkStatus();
}

// Each window is read while the one before it is stored.
absl::Status Windows::StoreEach(Store store) {
  for (Window window = std::move(first_); !window.pieces.empty();) {
    auto reading =
        std::async(std::launch::async, &Windows::ReadFrom, this, window.end, Reach::kTheWindow);
    double bytes = 0;
    for (const Piece& piece : window.pieces) bytes += static_cast<double>(piece.file_bytes);
    const double share = (1 - kShareOfReading) * bytes / static_cast<double>(file_bytes_);
    if (absl::Status stored = store(window.pieces, share); !stored.ok()) return stored;
    absl::StatusOr<Window> next = reading.get();
    if (!next.ok()) return At("the file has changed since it was checked", next.status());
    window = *std::move(next);
  }
  return absl::OkStatus();
}

}  // namespace gimbal::transfer
