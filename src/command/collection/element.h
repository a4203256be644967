#pragma once

#include <absl/functional/function_ref.h>

#include <bit>
#include <cstddef>
#include <cstdint>
#include <string>
#include <string_view>

#include "base/time.h"
#include "store/record/encoding.h"
#include "store/record/record.h"

namespace gimbal::collection {

// The numbers are stored. kChunks is a long string whose bits are changed one at a time (bitmap.h).
enum class Kind : uint8_t { kHash, kSet, kSortedSet, kChunks, kList };

inline constexpr size_t kElementsMax = 10'000'000;
inline constexpr size_t kNameBytesMax = 64 * 1024;
// Of a name and its value together. A page must hold them, and a few bytes more.
inline constexpr size_t kElementBytesMax = kValueBytesMax - 64;
// The latest time at which a field can expire, as in Redis.
inline constexpr WallMs kFieldDeadlineMax = (WallMs{1} << 48) - 1;

// A field of a hash, or a member of a set or a sorted set. The strings are views.
struct Element {
  std::string_view name;
  std::string_view value;
  // Unless this is 0, the element is also in the collection's order, which sorts by this number and
  // then by name. It is a member's score as OrderOf() gives it, or the time when a field expires.
  uint64_t order = 0;

  size_t Bytes() const { return name.size() + value.size(); }
};

inline bool FitsInAPage(const Element& element) {
  return element.name.size() <= kNameBytesMax && element.Bytes() <= kElementBytesMax;
}

using ElementVisitor = absl::FunctionRef<void(const Element&)>;

// Maps every score but NaN to a number above 0, and keeps their order. Minus zero becomes zero.
inline uint64_t OrderOf(double score) {
  constexpr uint64_t kSign = uint64_t{1} << 63;
  const auto bits = std::bit_cast<uint64_t>(score == 0 ? 0.0 : score);
  return (bits & kSign) != 0 ? ~bits : bits | kSign;
}

inline double ScoreOf(uint64_t order) {
  constexpr uint64_t kSign = uint64_t{1} << 63;
  return std::bit_cast<double>((order & kSign) != 0 ? order & ~kSign : ~order);
}

// What is stored with an element's name. kPositioned is kValue, kept in the order of the names.
enum class Layout : uint8_t { kValue, kScore, kDeadlineAndValue, kPositioned };

inline Layout LayoutOf(Kind kind, bool may_have_deadlines) {
  if (kind == Kind::kSortedSet) return Layout::kScore;
  if (kind == Kind::kList) return Layout::kPositioned;
  return kind == Kind::kHash && may_have_deadlines ? Layout::kDeadlineAndValue : Layout::kValue;
}

inline void AppendPayload(Layout layout, const Element& element, std::string& out) {
  if (layout == Layout::kScore) return AppendFixed(element.order, out);
  if (layout == Layout::kDeadlineAndValue) AppendVarint(element.order, out);
  out.append(element.value);
}

inline Element ElementOf(Layout layout, std::string_view name, std::string_view payload) {
  if (layout == Layout::kScore) return {name, {}, TakeFixed<uint64_t>(payload)};
  const uint64_t deadline = layout == Layout::kDeadlineAndValue ? TakeVarint(payload) : 0;
  return {name, payload, deadline};
}

// For a collection that is stored in one record.
inline void AppendElement(Layout layout, const Element& element, std::string& out) {
  if (layout == Layout::kValue) return AppendPair({element.name, element.value}, out);
  std::string payload;
  AppendPayload(layout, element, payload);
  AppendPair({element.name, payload}, out);
}

inline Element TakeElement(Layout layout, std::string_view& in) {
  const Pair pair = TakePair(in);
  return ElementOf(layout, pair.key, pair.value);
}

}  // namespace gimbal::collection
