#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/ids.h"
#include "base/keyed_hash.h"
#include "base/time.h"

namespace gimbal {

inline constexpr size_t kKeyBytesMax = 64 * 1024;
inline constexpr size_t kValueBytesMax = 1024 * 1024;

// The outcomes of ONCE requests are records too, so they move, replicate and are pulled like any
// other; a key space of their own keeps them from colliding with users' keys.
// The same goes for the pages of large collections (page_key.h). No client can name either kind.
enum class KeySpace : uint8_t { kUser, kOnce, kPage };

// A kHash is a plain hash in one record. A kCollection says in its value what it is.
enum class ValueType : uint8_t { kTombstone, kString, kHash, kCollection };

struct Key {
  std::string_view bytes;
  KeySpace space = KeySpace::kUser;

  bool operator==(const Key&) const = default;
};

// Hashes a key for tables in this process. The result differs from one process to the next.
inline uint64_t HashOf(const Key& key) {
  return KeyedHash()(key.bytes) + static_cast<uint64_t>(key.space);
}

// What a slot's index keeps of a key. The index is sorted by it, so keys are scanned in this order,
// and the servers of a cluster share the secret.
inline uint32_t IndexHashOf(uint64_t keyed_hash) { return static_cast<uint32_t>(keyed_hash >> 32); }
inline uint32_t IndexHashOf(const HashSecret& secret, const Key& key) {
  return IndexHashOf(HashWith(secret, key.bytes));
}

// A hash that is the same in every process. A client can make it collide, so it must not place keys
// in a table.
uint64_t DigestOf(std::string_view bytes);

// A view of one record. The bytes belong to whoever produced the view.
struct Record {
  Key key;
  std::string_view value;
  Version version{};
  ValueType type = ValueType::kString;
  WallMs expires_at = 0;  // 0: never.

  bool IsTombstone() const { return type == ValueType::kTombstone; }
  bool ExpiredAt(WallMs now) const { return expires_at != 0 && expires_at <= now; }
};

// Records have the same encoding in segments, log entries and pulls. A run is any number of encoded
// records, one after another.
size_t EncodedSize(const Record& record);
void AppendRecord(const Record& record, std::string& out);

// Takes the first record off `run`. Returns nothing at the end, or if the bytes are malformed, in
// which case `run` is left non-empty.
std::optional<Record> TakeRecord(std::string_view& run);

// Whether `run` consists of whole, well-formed records.
bool IsValidRun(std::string_view run);

}  // namespace gimbal
