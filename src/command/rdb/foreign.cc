#include "command/rdb/foreign.h"

namespace gimbal::rdb {
namespace {

constexpr size_t kStreamIdBytes = 16;
constexpr size_t kStreamTimeBytes = 8;

void SkipConsumerGroup(Type type, Input& in) {
  const auto skip_id = [&] { in.Bytes(kStreamIdBytes); };
  in.String();
  in.SkipLengths(type >= Type::kStream2 ? 3 : 2);
  in.Repeat([&] {  // Pending entries.
    in.Bytes(kStreamIdBytes + kStreamTimeBytes);
    in.Length();
  });
  in.Repeat([&] {  // Consumers.
    in.String();
    in.Bytes(kStreamTimeBytes * (type >= Type::kStream3 ? 2 : 1));
    in.Repeat(skip_id);
  });
  if (type >= Type::kStream5) in.Repeat(skip_id);
}

void SkipStream(Type type, Input& in) {
  in.Repeat([&] {  // Runs of entries, each after its first id.
    in.String();
    in.String();
  });
  in.SkipLengths(type >= Type::kStream2 ? 8 : 3);
  in.Repeat([&] { SkipConsumerGroup(type, in); });
  if (type < Type::kStream4) return;
  in.SkipLengths(2);
  in.Repeat([&] {  // Producers, and the names of their latest entries.
    in.String();
    in.Repeat([&] {
      in.String();
      in.SkipLengths(2);
    });
  });
  in.SkipLengths(2);
}

void SkipArray(Input& in) {
  enum Tag { kLongString, kInteger, kDouble, kShortString };
  uint64_t left = in.Length();
  if (const bool has_cursor = in.Length() != 0; has_cursor) in.Length();
  for (; left > 0 && in.ok(); --left) {
    in.Length();  // The index.
    const uint64_t tag = in.Length();
    in.Require(tag <= kShortString, "an array is malformed");
    tag == kInteger || tag == kDouble ? in.Bytes(8) : in.String();
  }
}

}  // namespace

std::string_view SkipForeignValue(Type type, Input& in) {
  switch (type) {
    case Type::kStream1:
    case Type::kStream2:
    case Type::kStream3:
    case Type::kStream4:
    case Type::kStream5:
      SkipStream(type, in);
      return "of the type stream, which Gimbal lacks";
    case Type::kArray:
      SkipArray(in);
      return "of the type array, which Gimbal lacks";
    case Type::kModule:
      in.Length();
      SkipModuleData(in);
      return "of a module's type, which Gimbal lacks";
    default:
      return {};
  }
}

void SkipModuleData(Input& in) {
  enum Tag { kEnd, kSigned, kUnsigned, kFloat, kDouble, kString };
  for (uint64_t tag = in.Length(); tag != kEnd; tag = in.Length()) {
    in.Require(tag <= kString, "a module's data is malformed");
    if (tag == kSigned || tag == kUnsigned) in.Length();
    if (tag == kFloat || tag == kDouble) in.Bytes(tag == kFloat ? 4 : 8);
    if (tag == kString) in.String();
  }
}

}  // namespace gimbal::rdb
