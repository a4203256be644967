#include "command/rdb/output.h"

#include <algorithm>
#include <bit>

namespace gimbal::rdb {
namespace {

void AppendLength(uint64_t length, std::string& out) {
  using collection::AppendFixed;
  if (length < 0x40) return AppendFixed<uint8_t>(length, out);
  if (length < 0x4000) return AppendFixed<uint16_t>(length | 0x4000, out);
  out += length <= UINT32_MAX ? '\x80' : '\x81';
  length <= UINT32_MAX ? AppendFixed<uint32_t>(length, out) : AppendFixed(length, out);
}

// 0 if no field expires.
uint64_t EarliestDeadlineIn(const Value& hash) {
  uint64_t earliest = 0;
  for (const collection::Element& field : hash.elements) {
    if (field.order != 0 && (earliest == 0 || field.order < earliest)) earliest = field.order;
  }
  return earliest;
}

}  // namespace

void AppendLittleEndian(uint64_t number, size_t bytes, std::string& out) {
  for (; bytes > 0; --bytes, number >>= 8) out += static_cast<char>(number);
}

void AppendString(std::string_view string, std::string& out) {
  AppendLength(string.size(), out);
  out += string;
}

Type TypeFor(const Value& value, Dialect dialect) {
  if (!value.kind) return Type::kString;
  if (value.kind == collection::Kind::kList) return Type::kList;
  if (value.kind == collection::Kind::kSet) return Type::kSet;
  if (value.kind == collection::Kind::kSortedSet) return Type::kSortedSet;
  if (EarliestDeadlineIn(value) == 0) return Type::kHash;
  return dialect == Dialect::kRedis ? Type::kExpiringHash : Type::kValkeyExpiringHash;
}

int VersionFor(Type type) {
  if (type == Type::kValkeyExpiringHash) return kValkeyVersion;
  return type == Type::kExpiringHash ? kFieldExpiryVersion : kPlainVersion;
}

void AppendValue(Type type, const Value& value, std::string& out) {
  if (type == Type::kString) return AppendString(value.string, out);
  const uint64_t earliest = type == Type::kExpiringHash ? EarliestDeadlineIn(value) : 0;
  if (type == Type::kExpiringHash) AppendLittleEndian(earliest, 8, out);
  AppendLength(value.elements.size(), out);
  for (const auto& [name, text, order] : value.elements) {
    if (type == Type::kExpiringHash) AppendLength(order == 0 ? 0 : order - earliest + 1, out);
    if (type != Type::kList) AppendString(name, out);
    if (type == Type::kList || value.kind == collection::Kind::kHash) AppendString(text, out);
    if (type == Type::kValkeyExpiringHash) AppendLittleEndian(order == 0 ? -1 : order, 8, out);
    if (type == Type::kSortedSet) {
      AppendLittleEndian(std::bit_cast<uint64_t>(collection::ScoreOf(order)), 8, out);
    }
  }
}

std::string PayloadOf(const Value& value, Dialect dialect) {
  const Type type = TypeFor(value, dialect);
  std::string payload(1, static_cast<char>(type));
  AppendValue(type, value, payload);
  AppendLittleEndian(VersionFor(type), 2, payload);
  AppendLittleEndian(Checksum(payload), 8, payload);
  return payload;
}

}  // namespace gimbal::rdb
