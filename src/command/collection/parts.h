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

#include "command/collection/element.h"
#include "command/collection/head.h"
#include "command/transaction.h"

namespace gimbal::collection {

// Cuts elements into parts, each small enough to be loaded in about a millisecond. If they all fit
// in one, that is an ordinary record of the whole collection.
class PartWriter {
 public:
  using Output = absl::FunctionRef<void(const Record&)>;

  // `has_earlier` says that parts of this collection have been written before.
  PartWriter(const Key& key, Kind kind, WallMs deadline, bool has_earlier, Output output);

  // The element must fit in a page.
  void Add(const Element& element);
  void Finish(bool has_later);

 private:
  const Key key_;
  Head head_;
  Output output_;
  std::string elements_;
  size_t count_ = 0;
};

// All zeros at both ends of a dump.
struct DumpCursor {
  // A digest of the collection's id, and its version when the dump began.
  uint64_t collection = 0;
  uint64_t version = 0;
  uint64_t scan = 0;

  static std::optional<DumpCursor> Parse(std::string_view text);
  std::string ToString() const;
};

struct DumpStep {
  std::string records;
  DumpCursor next;
  std::string_view error;
};

// The next parts of the key. If the collection has changed since the dump began, it starts again
// and gives all the parts at once, so the dump is of one moment. One that is too large for that is
// dumped as a scan would see it.
DumpStep DumpSome(const Key& key, DumpCursor cursor, Transaction& transaction);

bool IsPart(const Record& record);
bool IsLastPartOrWhole(const Record& record);

// For a ValueType::kHash that a client has sent. It is stored as it is, so its names must differ:
// the two trees of a collection disagree if a name is repeated.
bool IsLoadableHash(const Record& record, WorkMeter& meter);

// For a ValueType::kCollection that a client has sent. The others may be called only if this holds.
bool IsLoadable(const Record& record, WorkMeter& meter);
void LoadWhole(const Record& record, Transaction& transaction);
// The parts of one load have the same version, which tells them from those of another. Each may be
// repeated. With `discards`, the last part leaves the key as it is. Returns the error, if any.
std::string_view LoadPart(const Record& part, bool discards, Transaction& transaction);

}  // namespace gimbal::collection
