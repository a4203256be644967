#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>

#include "command/collection/collection.h"
#include "tablet/transaction.h"

namespace gimbal::collection {

// Two of these fill a page.
inline constexpr size_t kChunkBytes = 240;

// The name of a chunk is its number. The element with this name holds the string's size.
inline constexpr std::string_view kSizeName = "";

// A string, opened for one command that reads or changes a part of it. A long string that is
// changed in this way becomes a collection of Kind::kChunks, so that setting a bit rewrites only
// its chunk. Chunks that hold only zeros need not be stored. To clients it stays a string, and any
// other write makes it a plain one again.
//
// As with a Collection, nothing is written until Save(), and an error() is the command's reply.
class Bitmap {
 public:
  Bitmap(const Key& key, const std::optional<Record>& record, Transaction& transaction);

  std::string_view error() const { return chunks_ ? chunks_->error() : ""; }
  std::string_view Save();

  bool existed() const { return existed_; }
  size_t size() const { return size_; }
  // Bytes past the end are zeros. The view lasts until the next call of any method.
  std::string_view Read(size_t offset, size_t count);

  void SetDeadline(WallMs deadline);
  // Adds zeros until it has at least this size, which must be within kValueBytesMax.
  void GrowTo(size_t size);
  // The bytes must lie within size().
  void Write(size_t offset, std::string_view bytes);

 private:
  // Chooses the form that it will have at this size.
  void PrepareToChange(size_t size);

  const Key key_;
  Transaction& transaction_;
  const bool existed_;
  WallMs deadline_ = 0;
  size_t size_ = 0;

  // A plain string is `stored_` until it is changed, and then `edited_`.
  std::string_view stored_;
  std::optional<std::string> edited_;
  std::optional<Collection> chunks_;
  std::string buffer_;
};

// The elements that a plain string has as a Kind::kChunks. The chunks are views of the string.
void VisitChunksOf(std::string_view string, ElementVisitor visit);

// The reverse.
std::string JoinChunks(std::span<const Element> chunks);

// Opens the key for UseAndSave().
inline void WithBitmap(std::string_view key, Transaction& transaction, Reply& reply,
                       absl::FunctionRef<void(Bitmap&)> command) {
  Bitmap bitmap({key}, transaction.Peek({key}), transaction);
  UseAndSave(bitmap, reply, command);
}

}  // namespace gimbal::collection
