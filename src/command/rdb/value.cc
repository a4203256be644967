#include "command/rdb/value.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <bit>
#include <charconv>
#include <cmath>

#include "command/arguments.h"
#include "command/collection/list.h"
#include "command/rdb/foreign.h"
#include "command/rdb/packed.h"

namespace gimbal::rdb {
namespace {

using collection::Element;
using collection::Kind;

constexpr std::string_view kUnknownType = "a value is of an unknown type";

class ValueReader {
 public:
  ValueReader(Input& in, Value& value) : in_(in), value_(value) {}

  void Read(Type type);
  void ReadValkeysOwn(Type type);
  void CheckNamesDiffer();

 private:
  void Add(const Element& element);
  void AddToList(std::string_view item);
  void AddScored(std::string_view name, double score);
  void AddField(std::string_view name, std::string_view text, std::optional<WallMs> deadline);
  double ScoreFrom(std::string_view digits);
  double TakeScoreDigits();

  template <typename ReadOne>
  void ReadEach(Kind kind, ReadOne read_one) {
    value_.kind = kind;
    in_.Repeat([&] { read_one(in_.String()); });
  }
  // An element is `width` entries: its name, then any value or score, then any deadline.
  void ReadPacked(Kind kind, Packing packing, size_t width);
  void ReadListNodes(Packing packing);
  void ReadExpiringHash(WallMs base);

  Input& in_;
  Value& value_;
};

void ValueReader::Add(const Element& element) {
  if (in_.skims()) return;
  in_.scratch().meter().Charge(100ns);
  if (!collection::FitsInAPage(element)) {
    value_.obstacle =
        "a collection with a name of over 64 KiB, or an element of about 1 MiB or more";
  } else if (value_.elements.size() == collection::kElementsMax) {
    value_.obstacle = "a collection of over 10,000,000 elements";
  } else {
    value_.elements.push_back(element);
  }
}

void ValueReader::AddToList(std::string_view item) {
  const std::string position = collection::ListPositionAt(value_.elements.size());
  char* kept = in_.scratch().Allocate(position.size());
  Add({{kept, position.copy(kept, position.size())}, item});
}

void ValueReader::AddScored(std::string_view name, double score) {
  in_.Require(!std::isnan(score), "a score is not a number");
  Add({name, {}, collection::OrderOf(score)});
}

void ValueReader::AddField(std::string_view name, std::string_view text,
                           std::optional<WallMs> deadline) {
  const WallMs order =
      deadline ? std::clamp<WallMs>(*deadline, 1, collection::kFieldDeadlineMax) : 0;
  Add({name, text, static_cast<uint64_t>(order)});
}

double ValueReader::ScoreFrom(std::string_view digits) {
  double score = 0;
  const auto [end, error] = std::from_chars(digits.begin(), digits.end(), score);
  return error == std::errc() && end == digits.end() ? score : NAN;
}

double ValueReader::TakeScoreDigits() {
  constexpr double kUnwritten[] = {NAN, INFINITY, -INFINITY};
  const uint8_t size = in_.Byte();
  return size >= 253 ? kUnwritten[size - 253] : ScoreFrom(in_.Bytes(size));
}

void ValueReader::ReadPacked(Kind kind, Packing packing, size_t width) {
  value_.kind = kind;
  std::array<std::string_view, 3> entries{"", "", "0"};
  size_t count = 0;
  Unpack(packing, in_, [&](std::string_view entry) {
    entries[count++] = entry;
    if (count < width) return;
    count = 0;
    if (kind == Kind::kList) return AddToList(entry);
    if (kind == Kind::kSet) return Add({entry});
    if (kind == Kind::kSortedSet) return AddScored(entries[0], ScoreFrom(entry));
    const std::optional<WallMs> deadline = ParseInteger(entries[2]);
    in_.Require(deadline.has_value(), "a field's expiry is not a number");
    AddField(entries[0], entries[1], deadline == 0 ? std::nullopt : deadline);
  });
  in_.Require(count == 0, "a packed collection ends within an element");
}

void ValueReader::ReadListNodes(Packing packing) {
  constexpr uint64_t kOneItem = 1;
  constexpr uint64_t kPackedItems = 2;
  value_.kind = Kind::kList;
  in_.Repeat([&] {
    const uint64_t form = packing == Packing::kListpack ? in_.Length() : kPackedItems;
    in_.Require(form == kOneItem || form == kPackedItems, "a list is malformed");
    form == kOneItem ? AddToList(in_.String()) : ReadPacked(Kind::kList, packing, 1);
  });
}

// Each deadline is given as the time since `base`, or as 0 for none.
void ValueReader::ReadExpiringHash(WallMs base) {
  value_.kind = Kind::kHash;
  in_.Repeat([&] {
    const WallMs after = std::min<uint64_t>(in_.Length(), collection::kFieldDeadlineMax);
    const std::string_view name = in_.String();
    AddField(name, in_.String(), after == 0 ? std::nullopt : std::optional(base + after));
  });
}

void ValueReader::Read(Type type) {
  using enum Packing;
  switch (type) {
    case Type::kString:
      value_.string = in_.String();
      if (value_.string.size() > kValueBytesMax) value_.obstacle = "a string of over 1 MiB";
      return;
    case Type::kList:
      return ReadEach(Kind::kList, [&](auto item) { AddToList(item); });
    case Type::kSet:
      return ReadEach(Kind::kSet, [&](auto name) { Add({name}); });
    case Type::kHash:
      return ReadEach(Kind::kHash, [&](auto name) { Add({name, in_.String()}); });
    case Type::kSortedSetWithDigits:
      return ReadEach(Kind::kSortedSet, [&](auto name) { AddScored(name, TakeScoreDigits()); });
    case Type::kSortedSet:
      return ReadEach(Kind::kSortedSet, [&](auto name) {
        AddScored(name, std::bit_cast<double>(in_.LittleEndian(8)));
      });
    case Type::kHashZipmap:
      return ReadPacked(Kind::kHash, kZipmap, 2);
    case Type::kHashZiplist:
      return ReadPacked(Kind::kHash, kZiplist, 2);
    case Type::kHashListpack:
      return ReadPacked(Kind::kHash, kListpack, 2);
    case Type::kSetIntset:
      return ReadPacked(Kind::kSet, kIntset, 1);
    case Type::kSetListpack:
      return ReadPacked(Kind::kSet, kListpack, 1);
    case Type::kSortedSetZiplist:
      return ReadPacked(Kind::kSortedSet, kZiplist, 2);
    case Type::kSortedSetListpack:
      return ReadPacked(Kind::kSortedSet, kListpack, 2);
    case Type::kListZiplist:
      return ReadPacked(Kind::kList, kZiplist, 1);
    case Type::kListOfZiplists:
      return ReadListNodes(kZiplist);
    case Type::kListOfListpacks:
      return ReadListNodes(kListpack);
    case Type::kEarlyExpiringHash:
      return ReadExpiringHash(0);
    case Type::kExpiringHash:
      return ReadExpiringHash(std::clamp<WallMs>(in_.Signed(8), 0, INT64_MAX / 2) - 1);
    case Type::kExpiringHashListpack:
      in_.Bytes(8);  // The earliest deadline.
      [[fallthrough]];
    case Type::kEarlyExpiringHashListpack:
      return ReadPacked(Kind::kHash, kListpack, 3);
    default:
      value_.obstacle = SkipForeignValue(type, in_);
      in_.Require(!value_.obstacle.empty(), kUnknownType);
  }
}

void ValueReader::ReadValkeysOwn(Type type) {
  in_.Require(type == Type::kValkeyExpiringHash, kUnknownType);
  ReadEach(Kind::kHash, [&](std::string_view name) {
    const std::string_view text = in_.String();
    const WallMs deadline = in_.Signed(8);
    AddField(name, text, deadline == -1 ? std::nullopt : std::optional(deadline));
  });
}

void ValueReader::CheckNamesDiffer() {
  if (value_.elements.size() < 2 || value_.kind == Kind::kList) return;
  absl::InlinedVector<std::pair<uint64_t, std::string_view>, 32> names;
  names.reserve(value_.elements.size());
  for (const Element& one : value_.elements) names.emplace_back(KeyedHash()(one.name), one.name);
  std::ranges::sort(names);
  in_.Require(std::ranges::adjacent_find(names) == names.end(), "a collection repeats a name");
}

}  // namespace

void ReadValue(Type type, Dialect dialect, Input& in, Value& value) {
  value.obstacle = {};
  value.kind.reset();
  value.elements.clear();
  ValueReader reader(in, value);
  const bool is_valkeys_own = dialect == Dialect::kValkey && type > Type::kStream3;
  is_valkeys_own ? reader.ReadValkeysOwn(type) : reader.Read(type);
  reader.CheckNamesDiffer();
}

// A payload is a type and a value, then the version in two bytes and the checksum in eight.
std::string_view ReadPayload(std::string_view payload, Scratch& scratch, Value& value) {
  scratch.meter().ChargeRead(payload.size());
  Input whole(payload, scratch);
  Input in(whole.Bytes(std::max<size_t>(payload.size(), 10) - 10), scratch);
  const auto version = static_cast<int>(whole.LittleEndian(2));
  const uint64_t checksum = whole.LittleEndian(8);
  if (!whole.ok() || (version > kRedisVersionMax && version != kValkeyVersion) ||
      checksum != Checksum(payload.substr(0, payload.size() - 8))) {
    return "ERR DUMP payload version or checksum are wrong";
  }
  ReadValue(Type{in.Byte()}, DialectOf(version), in, value);
  return in.ok() && in.rest().empty() ? "" : "ERR Bad data format";
}

}  // namespace gimbal::rdb
