#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/keyed_hash.h"
#include "command/collection/elements.h"
#include "tablet/work_meter.h"

namespace gimbal::collection {

// The elements of a collection that is stored in one record, or that is new. They keep the order in
// which they were added, as a small hash does in Redis. It holds only views, so it can also gather
// many elements that are to be sorted into pages at once.
class FlatElements final : public Elements {
 public:
  FlatElements(Layout layout, std::string_view encoded, WorkMeter& meter)
      : layout_(layout), encoded_(encoded), meter_(meter) {}

  size_t Size() override { return All().size(); }
  std::optional<Element> Find(std::string_view name) override;
  std::optional<uint64_t> Put(const Element& element) override;
  std::optional<uint64_t> Erase(std::string_view name) override;
  void EraseAll(std::span<const Element> elements) override;
  void Visit(size_t first, size_t count, ElementVisitor visit) override;
  uint64_t Scan(uint64_t cursor, size_t count, ElementVisitor visit) override;
  size_t CountOrdered() override;
  size_t RankOf(uint64_t order, std::string_view name) override;
  void VisitRanks(size_t first, size_t count, ElementVisitor visit) override;

  // For one that is empty. The names must differ.
  void Assign(std::span<const Element> elements);

  std::span<const Element> All();
  // Those that have an order, by rank.
  std::span<const Element* const> Ordered();

 private:
  void Decode();
  // The size of `elements_` if there is no such element.
  size_t PlaceOf(std::string_view name);

  const Layout layout_;
  // What has not been decoded yet. One Find() is answered without decoding.
  std::string_view encoded_;
  WorkMeter& meter_;
  size_t lookups_ = 0;

  // An erased element keeps its place, with a null name, until All() is called.
  absl::InlinedVector<Element, 16> elements_;
  size_t erased_ = 0;
  // A list has gained an element since All() was last called.
  bool may_be_unsorted_ = false;
  // Built once a command has looked up many names.
  std::optional<absl::flat_hash_map<std::string_view, size_t, KeyedHash>> places_;
  // Built when it is needed, and dropped by any change.
  std::optional<std::vector<const Element*>> ordered_;
};

}  // namespace gimbal::collection
