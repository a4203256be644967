#pragma once

// The numbers of Redis's serialization, which its RDB files and its DUMP payloads share.

#include <isa-l/crc64.h>

#include <cstdint>
#include <string_view>

namespace gimbal::rdb {

// The two agree up to version 11, and on the types up to 21.
enum class Dialect : uint8_t { kRedis, kValkey };

// Those of Redis 5, 7.4 and 8.8, and of Valkey 9.
inline constexpr int kPlainVersion = 9;
inline constexpr int kFieldExpiryVersion = 12;
inline constexpr int kRedisVersionMax = 14;
inline constexpr int kValkeyVersion = 80;

inline Dialect DialectOf(int version) {
  return version < kValkeyVersion ? Dialect::kRedis : Dialect::kValkey;
}

enum class Type : uint8_t {
  kString = 0,
  kList = 1,
  kSet = 2,
  kSortedSetWithDigits = 3,
  kHash = 4,
  kSortedSet = 5,
  kModule = 7,
  kHashZipmap = 9,
  kListZiplist = 10,
  kSetIntset = 11,
  kSortedSetZiplist = 12,
  kHashZiplist = 13,
  kListOfZiplists = 14,
  kStream1 = 15,
  kHashListpack = 16,
  kSortedSetListpack = 17,
  kListOfListpacks = 18,
  kStream2 = 19,
  kSetListpack = 20,
  kStream3 = 21,
  kValkeyExpiringHash = 22,
  // The rest are Redis's alone. Only the release candidates of 7.4 wrote the first two.
  kEarlyExpiringHash = 22,
  kEarlyExpiringHashListpack = 23,
  kExpiringHash = 24,
  kExpiringHashListpack = 25,
  kStream4 = 26,
  kStream5 = 27,
  kArray = 28,
};

// What a file has between its keys, in the place of a type.
enum class Opcode : uint8_t {
  kKeyMetadataOrSlotImport = 243,
  kSlotSizes = 244,
  kFunctions = 245,
  kModuleSettings = 247,
  kIdleTime = 248,
  kFrequency = 249,
  kProperty = 250,
  kDatabaseSizes = 251,
  kDeadlineInMs = 252,
  kDeadlineInSeconds = 253,
  kDatabase = 254,
  kEnd = 255,
};

// CRC-64 with Jones's polynomial. The library inverts it at both ends, and Redis does not.
inline uint64_t Checksum(std::string_view bytes, uint64_t so_far = 0) {
  return ~crc64_jones_refl(~so_far, reinterpret_cast<const unsigned char*>(bytes.data()),
                           bytes.size());
}

}  // namespace gimbal::rdb
