#include "tools/transfer/redis/value.h"

#include <algorithm>
#include <cstdlib>
#include <tuple>

#include "command/collection/element.h"

namespace gimbal::transfer {
namespace {

using collection::Element;
using collection::Kind;

// A deadline is a time to live that was read at a moment which is known only this well.
constexpr WallMs kDeadlineToleranceMs = 2000;

Kind KindOf(const Value& value) {
  if (value.type == "hash") return Kind::kHash;
  return value.type == "set" ? Kind::kSet : Kind::kSortedSet;
}

std::vector<Element> ElementsOf(const Value& value) {
  const Kind kind = KindOf(value);
  std::vector<Element> elements;
  const size_t step = kind == Kind::kSet ? 1 : 2;
  for (size_t i = 0; i + step <= value.words.size(); i += step) {
    Element& element = elements.emplace_back(Element{value.words[i]});
    if (kind == Kind::kSortedSet) {
      element.order = collection::OrderOf(std::strtod(value.words[i + 1].c_str(), nullptr));
    } else if (kind == Kind::kHash) {
      element.value = value.words[i + 1];
      if (i / 2 >= value.field_deadlines.size()) continue;
      // A field that has gone since it was read is given a time that has passed.
      const int64_t deadline = value.field_deadlines[i / 2];
      element.order = deadline == Value::kGone ? 1 : std::max<int64_t>(deadline, 0);
    }
  }
  return elements;
}

// Sorted, and without the repeats that a scan may give or the fields that expire by `soon`.
auto LastingElementsOf(const Value& value, WallMs soon) {
  std::vector<std::tuple<std::string_view, std::string_view, uint64_t>> lasting;
  for (const auto& [name, contents, order] : ElementsOf(value)) {
    const bool expires = value.type == "hash" && order != 0 && order <= static_cast<uint64_t>(soon);
    if (!expires) lasting.emplace_back(name, contents, order);
  }
  std::ranges::sort(lasting);
  lasting.erase(std::ranges::unique(lasting).begin(), lasting.end());
  return lasting;
}

}  // namespace

std::string ObstacleOf(const Value& value) {
  if (!value.IsString() && !value.IsCollection()) return "of type " + value.type;
  if (value.IsAbsent()) return "";
  if (value.key.size() > kKeyBytesMax) return "whose name is over 64 KiB";
  if (value.IsString()) return value.words[0].size() > kValueBytesMax ? "of over 1 MiB" : "";
  const std::vector<Element> elements = ElementsOf(value);
  if (elements.size() > collection::kElementsMax) return "with too many elements";
  return std::ranges::all_of(elements, collection::FitsInAPage) ? "" : "with too large an element";
}

absl::Status Store(const Value& value, RecordSink& sink) {
  if (value.IsString()) {
    return sink.Add({.key = {value.key}, .value = value.words[0], .expires_at = value.deadline});
  }
  return sink.AddCollection(value.key, KindOf(value), ElementsOf(value), value.deadline);
}

bool IsCopyOf(const Value& copy, const Value& source, WallMs now) {
  const WallMs soon = now + kDeadlineToleranceMs;
  if (!ObstacleOf(source).empty()) return copy.IsAbsent();
  if (copy.IsAbsent() || source.IsAbsent()) {
    const Value& other = copy.IsAbsent() ? source : copy;
    return other.IsAbsent() || (other.deadline != 0 && other.deadline <= soon) ||
           (other.IsCollection() && LastingElementsOf(other, soon).empty());
  }
  if (std::abs(copy.deadline - source.deadline) > kDeadlineToleranceMs) return false;
  if (source.IsString()) return copy.IsString() && copy.words == source.words;
  return copy.type == source.type &&
         LastingElementsOf(copy, soon) == LastingElementsOf(source, soon);
}

}  // namespace gimbal::transfer
