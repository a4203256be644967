#pragma once

#include <string>

#include "command/collection/elements.h"
#include "command/collection/flat_elements.h"
#include "command/collection/head.h"
#include "command/collection/pages.h"
#include "command/collection/tree.h"

namespace gimbal::collection {

using NameHash = uint32_t;

inline NameHash NameHashOf(Layout layout, std::string_view name) {
  return layout == Layout::kPositioned ? 0 : static_cast<NameHash>(DigestOf(name));
}

// The elements of a large collection, in two trees.
//
// - The tree by name has every element. Its keys are a hash of the name and then the name, so that
//   the hash can serve as a scan's cursor. The hash is not secret, so a client can make any number
//   of names collide. A scan may miss one of those if another is removed meanwhile. In a list
//   the hash is always 0, so the tree is in the list's order.
// - The tree by order has the elements whose order is not 0. Its keys are the order and the name.
class PagedElements final : public Elements {
 public:
  PagedElements(Kind kind, const Head::Paging& paging, Transaction& transaction);

  // Fills a collection that has no elements yet.
  void Build(FlatElements& elements);

  size_t Size() override { return by_name_.size(); }
  std::optional<Element> Find(std::string_view name) override;
  std::optional<uint64_t> Put(const Element& element) override;
  std::optional<uint64_t> Erase(std::string_view name) override;
  void EraseAll(std::span<const Element> elements) override;
  void Visit(size_t first, size_t count, ElementVisitor visit) override;
  uint64_t Scan(uint64_t cursor, size_t count, ElementVisitor visit) override;
  size_t CountOrdered() override { return by_order_.size(); }
  size_t RankOf(uint64_t order, std::string_view name) override;
  void VisitRanks(size_t first, size_t count, ElementVisitor visit) override;

  bool lacks_pages() const { return pages_.any_missing(); }
  // Writes the pages that have changed, and brings `paging` up to date.
  void Save(Transaction::Growth growth, Head::Paging& paging);

 private:
  NameHash HashOfName(std::string_view name) const { return NameHashOf(layout_, name); }
  uint64_t ScanList(uint64_t cursor, size_t count, ElementVisitor visit);
  // Each view lasts until the next call of the same method.
  std::string_view NameKey(std::string_view name);
  std::string_view OrderKey(uint64_t order, std::string_view name);

  Element ElementIn(const Pair& pair) const;

  const Layout layout_;
  Pages pages_;
  Tree by_name_;
  Tree by_order_;
  uint64_t bytes_;
  std::string name_key_;
  std::string order_key_;
};

}  // namespace gimbal::collection
