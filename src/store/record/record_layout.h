#pragma once

// The bytes of a record, for the store's inner loops. Everyone else uses record.h.
//
// A header is 64 bits of version and flags, then 40 bits of sizes. An expiry time may follow, and
// then come the key and the value.

#include <cstddef>
#include <cstdint>
#include <cstring>
#include <string_view>

#include "store/record/record.h"

namespace gimbal {

inline bool IsUsers(const Record& record) {
  return record.key.space == KeySpace::kUser && !record.IsTombstone();
}

// Users' records, and the pages of their collections.
inline bool HoldsUsersData(const Record& record) {
  return record.key.space != KeySpace::kOnce && !record.IsTombstone();
}

class EncodedRecord {
 public:
  static constexpr size_t kHeaderBytes = 13;

  // Reads only the header.
  explicit EncodedRecord(const char* bytes) : bytes_(bytes) {
    std::memcpy(&head_, bytes, sizeof head_);
    std::memcpy(&sizes_, bytes + kHeaderBytes - sizeof sizes_, sizeof sizes_);
    sizes_ >>= kSizesShift;
  }

  // Whether `run` starts with a whole, well-formed record.
  static bool Starts(std::string_view run) {
    if (run.size() < kHeaderBytes) return false;
    const EncodedRecord record(run.data());
    return !record.IsDead() && record.HasKnownFlags() && record.KeySize() <= kKeyBytesMax &&
           record.ValueSize() <= kValueBytesMax && record.Size() <= run.size() &&
           !record.SpellsOutNoExpiry();
  }

  static size_t SizeOf(const Record& record) {
    return KeyOffset(record.expires_at != 0) + record.key.bytes.size() + record.value.size();
  }

  static void Write(const Record& record, char* out) {
    record.value.copy(WriteUpToValue(record, out), record.value.size());
  }
  // Returns where the value goes.
  static char* WriteUpToValue(const Record& record, char* out) {
    const bool expires = record.expires_at != 0;
    const uint64_t head =
        static_cast<uint64_t>(record.version) | static_cast<uint64_t>(record.type) << kTypeShift |
        BitsOf(record.key.space) | static_cast<uint64_t>(expires) << kExpiresShift;
    const uint64_t sizes = record.key.bytes.size() | record.value.size() << kKeySizeBits;
    std::memcpy(out, &head, sizeof head);
    std::memcpy(out + sizeof head, &sizes, kHeaderBytes - sizeof head);
    if (expires) std::memcpy(out + kHeaderBytes, &record.expires_at, sizeof(WallMs));
    out += KeyOffset(expires);
    return out + record.key.bytes.copy(out, record.key.bytes.size());
  }

  // The dead mark exists only inside segments: a record that bears it is malformed anywhere else.
  static void MarkDead(char* bytes) {
    bytes[kDeadByte] = static_cast<char>(bytes[kDeadByte] | kDeadBit);
  }
  bool IsDead() const { return (head_ >> kDeadShift & 1) != 0; }

  size_t Size() const { return KeyOffset(Expires()) + KeySize() + ValueSize(); }

  Record Decode() const {
    const char* key = bytes_ + KeyOffset(Expires());
    return {.key = {{key, KeySize()}, Space()},
            .value = {key + KeySize(), ValueSize()},
            .version = GetVersion(),
            .type = Type(),
            .expires_at = ExpiresAt()};
  }

 private:
  static constexpr int kTypeShift = 53;
  static constexpr int kOnceShift = 55;
  static constexpr int kExpiresShift = 56;
  static constexpr int kDeadShift = 57;
  static constexpr int kPageShift = 58;
  static constexpr size_t kDeadByte = kDeadShift / 8;
  static constexpr int kDeadBit = 1 << kDeadShift % 8;
  static constexpr int kSizesShift = 24;
  static constexpr int kKeySizeBits = 17;

  static size_t KeyOffset(bool expires) { return kHeaderBytes + (expires ? sizeof(WallMs) : 0); }

  static uint64_t BitsOf(KeySpace space) {
    const auto number = static_cast<uint64_t>(space);
    return (number & 1) << kOnceShift | (number >> 1) << kPageShift;
  }
  KeySpace Space() const {
    return static_cast<KeySpace>((head_ >> kOnceShift & 1) | (head_ >> (kPageShift - 1) & 2));
  }
  bool HasKnownFlags() const { return head_ >> kPageShift <= 1 && Space() <= KeySpace::kPage; }

  Version GetVersion() const { return Version{head_ & ((uint64_t{1} << kTypeShift) - 1)}; }
  bool Expires() const { return (head_ >> kExpiresShift & 1) != 0; }
  WallMs ExpiresAt() const {
    WallMs expires_at = 0;
    if (Expires()) std::memcpy(&expires_at, bytes_ + kHeaderBytes, sizeof expires_at);
    return expires_at;
  }
  // Whether the record has an expiry field that holds 0. That is malformed: bulk data is stored as
  // it comes, and such a record would be larger than SizeOf() says.
  bool SpellsOutNoExpiry() const { return Expires() && ExpiresAt() == 0; }
  ValueType Type() const { return static_cast<ValueType>(head_ >> kTypeShift & 3); }
  size_t KeySize() const { return sizes_ & ((1U << kKeySizeBits) - 1); }
  size_t ValueSize() const { return sizes_ >> kKeySizeBits; }

  const char* bytes_;
  uint64_t head_ = 0;
  uint64_t sizes_ = 0;
};

}  // namespace gimbal
