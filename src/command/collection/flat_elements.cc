#include "command/collection/flat_elements.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace gimbal::collection {
namespace {

constexpr Duration kWorkPerElement = 15ns;
constexpr Duration kWorkPerComparedName = 3ns;
constexpr Duration kWorkPerIndexedName = 50ns;
constexpr Duration kWorkPerSortedElement = 60ns;

// Beyond this many comparisons, building an index is cheaper than searching for each name.
constexpr size_t kComparisonsMax = 4096;
constexpr size_t kLookupsPerIndexBuild = 8;

bool IsErased(const Element& element) { return element.name.data() == nullptr; }

}  // namespace

void FlatElements::Decode() {
  while (!encoded_.empty()) {
    meter_.Charge(kWorkPerElement);
    elements_.push_back(TakeElement(layout_, encoded_));
  }
}

void FlatElements::Assign(std::span<const Element> elements) {
  meter_.Charge(std::ssize(elements) * kWorkPerElement);
  elements_.assign(elements.begin(), elements.end());
}

std::span<const Element> FlatElements::All() {
  Decode();
  if (std::exchange(erased_, 0) > 0) {
    meter_.Charge(std::ssize(elements_) * kWorkPerElement);
    elements_.erase(std::ranges::remove_if(elements_, IsErased).begin(), elements_.end());
    places_.reset();
  }
  if (std::exchange(may_be_unsorted_, false)) {
    meter_.Charge(std::ssize(elements_) * kWorkPerSortedElement);
    std::ranges::sort(elements_, {}, &Element::name);
    places_.reset();
  }
  return elements_;
}

size_t FlatElements::PlaceOf(std::string_view name) {
  Decode();
  if (!places_ && ++lookups_ >= kLookupsPerIndexBuild &&
      lookups_ * elements_.size() > kComparisonsMax) {
    meter_.Charge(std::ssize(elements_) * kWorkPerIndexedName);
    places_.emplace(elements_.size());
    for (size_t i = 0; i < elements_.size(); ++i) {
      if (!IsErased(elements_[i])) places_->emplace(elements_[i].name, i);
    }
  }
  if (places_) {
    meter_.Charge(kWorkPerIndexedName + std::ssize(name) * 1ns);
    const auto found = places_->find(name);
    return found == places_->end() ? elements_.size() : found->second;
  }
  meter_.Charge(std::ssize(elements_) * (kWorkPerComparedName + std::ssize(name) / 16 * 1ns));
  const auto is_it = [&](const Element& each) { return each.name == name && !IsErased(each); };
  return std::ranges::find_if(elements_, is_it) - elements_.begin();
}

std::optional<Element> FlatElements::Find(std::string_view name) {
  if (!encoded_.empty() && lookups_++ == 0) {
    for (std::string_view rest = encoded_; !rest.empty();) {
      meter_.Charge(kWorkPerElement);
      const Pair pair = TakePair(rest);
      if (pair.key == name) return ElementOf(layout_, pair.key, pair.value);
    }
    return std::nullopt;
  }
  const size_t place = PlaceOf(name);
  return place < elements_.size() ? std::optional(elements_[place]) : std::nullopt;
}

std::optional<uint64_t> FlatElements::Put(const Element& element) {
  const size_t place = PlaceOf(element.name);
  ordered_.reset();
  if (place < elements_.size()) {
    elements_[place].value = element.value;
    return std::exchange(elements_[place].order, element.order);
  }
  may_be_unsorted_ = layout_ == Layout::kPositioned;
  elements_.push_back(element);
  if (IsErased(element)) elements_.back().name = "";
  if (places_) places_->emplace(element.name, place);
  return std::nullopt;
}

std::optional<uint64_t> FlatElements::Erase(std::string_view name) {
  const size_t place = PlaceOf(name);
  if (place == elements_.size()) return std::nullopt;
  ordered_.reset();
  ++erased_;
  if (places_) places_->erase(name);
  return std::exchange(elements_[place], {}).order;
}

void FlatElements::EraseAll(std::span<const Element> elements) {
  for (const Element& element : elements) Erase(element.name);
}

void FlatElements::Visit(size_t first, size_t count, ElementVisitor visit) {
  meter_.Charge(static_cast<int64_t>(count) * kWorkPerElement);
  for (const Element& element : All().subspan(first, count)) visit(element);
}

uint64_t FlatElements::Scan(uint64_t /*cursor*/, size_t /*count*/, ElementVisitor visit) {
  Visit(0, Size(), visit);
  return 0;
}

std::span<const Element* const> FlatElements::Ordered() {
  if (ordered_) return *ordered_;
  const std::span<const Element> all = All();
  std::vector<const Element*>& ordered = ordered_.emplace();
  ordered.reserve(all.size());
  for (const Element& element : all) {
    if (element.order != 0) ordered.push_back(&element);
  }
  meter_.Charge(std::ssize(ordered) * kWorkPerSortedElement);
  const auto comes_before = [&](const Element* a, const Element* b) {
    if (a->order != b->order) return a->order < b->order;
    meter_.Charge(kWorkPerComparedName + std::ssize(a->name) / 16 * 1ns);
    return a->name < b->name;
  };
  // Members are often added in the order of their scores.
  if (!std::ranges::is_sorted(ordered, comes_before)) std::ranges::sort(ordered, comes_before);
  return ordered;
}

size_t FlatElements::CountOrdered() {
  return std::ranges::count_if(All(), [](const Element& element) { return element.order != 0; });
}

size_t FlatElements::RankOf(uint64_t order, std::string_view name) {
  const std::span<const Element> all = All();
  meter_.Charge(std::ssize(all) * kWorkPerComparedName);
  return std::ranges::count_if(all, [&](const Element& element) {
    return element.order != 0 && std::tie(element.order, element.name) < std::tie(order, name);
  });
}

void FlatElements::VisitRanks(size_t first, size_t count, ElementVisitor visit) {
  if (count == 0) return;
  for (const Element* element : Ordered().subspan(first, count)) visit(*element);
}

}  // namespace gimbal::collection
