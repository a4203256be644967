#pragma once

// A collection as it is carried outside a cluster, by a backup or an import. Pages mean nothing
// there, so a large collection is cut into parts: records under its key that each hold some
// elements. Loading gathers the parts under a hidden key and renames that with the last, so no
// client ever sees half a collection, and one that is abandoned expires.

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/slot.h"
#include "command/collection/element.h"
#include "command/collection/head.h"
#include "tablet/transaction.h"

namespace gimbal::collection {

// Cuts elements into parts, each small enough to be loaded in about a millisecond. If they all fit
// in one, that is an ordinary record of the whole collection.
class PartWriter {
 public:
  using Output = absl::FunctionRef<void(const Record&)>;

  // Every part has the collection's `version`. `deadline` may be 0.
  PartWriter(const Key& key, Kind kind, Version version, WallMs deadline, Output output);

  // The element must fit in a page.
  void Add(const Element& element);
  // Without this, the parts so far come to nothing where they are loaded.
  void Finish() { Write(/*has_later=*/false); }

 private:
  void Write(bool has_later);

  const Key key_;
  const Version version_;
  Head head_;
  Output output_;
  std::string elements_;
  size_t count_ = 0;
};

// Gathers elements that come in no order. Loaded in the order of a collection's pages, a part
// rewrites a few of those instead of one for each element. A few keep their order, which clients
// can see in a small hash.
class ElementSorter {
 public:
  explicit ElementSorter(Kind kind) : layout_(LayoutOf(kind, /*may_have_deadlines=*/true)) {}

  // Copies the element. Those of a list must come in their order.
  void Add(const Element& element);
  size_t MemoryBytes() const { return bytes_.size() + places_.size() * sizeof places_[0]; }
  void MoveTo(PartWriter& writer);

 private:
  Layout layout_;
  std::string bytes_;
  // Each name's hash, and its offset.
  std::vector<std::pair<uint32_t, size_t>> places_;
};

// Gives the parts of the collection that has this head, from its pages as they were at one moment.
// If any is missing, it gives nothing and returns false.
using PageFinder = absl::FunctionRef<std::optional<Record>(const Key&)>;
bool CutIntoParts(const Record& head, PageFinder find_page, PartWriter::Output output);

// In a file, a tag follows the parts of a collection that had pages. It tells that collection from
// others, whatever its key is called. It has the form of an empty first part, which loads nothing.
struct Tag {
  uint64_t collection = 0;
  // When the collection was given this key, if that is known to be later than it was made.
  Version named_at{};
};
void WriteTag(const Record& head, Version named_at, PartWriter::Output output);
std::optional<Tag> TagIn(const Record& record);

// A key for SLOTLOAD that gives the number of the part that it carries, from 1. To a server that
// does not know of this it is only a key of the slot.
std::string KeyForPart(Slot slot, uint32_t number);
std::optional<uint32_t> PartNumberIn(std::string_view key);

bool IsPart(const Record& record);
bool IsLastPartOrWhole(const Record& record);

// For a ValueType::kHash that a client has sent. It is stored as it is, so its names must differ:
// the two trees of a collection disagree if a name is repeated.
bool IsLoadableHash(const Record& record, WorkMeter& meter);

// For a record of any type.
bool IsLoadableInto(Slot slot, const Record& record, WorkMeter& meter);

// For a ValueType::kCollection that a client has sent. The others may be called only if this holds.
bool IsLoadable(const Record& record, WorkMeter& meter);
void LoadWhole(const Record& record, Transaction& transaction);
// The latest part of a load may be repeated, the last one too. With `discards` the load ends, and
// leaves the key as it is whatever its later parts say. A part whose number shows a gap is refused.
// Returns the error, if any.
std::string_view LoadPart(const Record& part, std::optional<uint32_t> number, bool discards,
                          Transaction& transaction);

}  // namespace gimbal::collection
