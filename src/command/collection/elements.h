#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string_view>

#include "command/collection/element.h"

namespace gimbal::collection {

// The elements of a collection while one command works on them, in one record or in pages. Views
// last until the next change, and a visitor must make no change. Every step is charged to the
// meter.
class Elements {
 public:
  virtual ~Elements() = default;

  virtual size_t Size() = 0;
  virtual std::optional<Element> Find(std::string_view name) = 0;
  // The element's bytes must last until the command ends, unless they are a view of that same
  // element. Returns the order of the element that it replaced, if there was one.
  virtual std::optional<uint64_t> Put(const Element& element) = 0;
  // Returns the order of the element, if there was one.
  virtual std::optional<uint64_t> Erase(std::string_view name) = 0;
  // The elements must be its own, with their orders. They may be views of it.
  virtual void EraseAll(std::span<const Element> elements) = 0;

  // Each element has a position below Size(). Positions may change with any change. In a
  // list they follow the order of the names.
  virtual void Visit(size_t first, size_t count, ElementVisitor visit) = 0;
  // Visits about `count` elements, and returns the next cursor. 0 is the first cursor and the last.
  // A whole scan visits every element that is there from its start to its end.
  virtual uint64_t Scan(uint64_t cursor, size_t count, ElementVisitor visit) = 0;

  // These concern only the elements that have an order.
  virtual size_t CountOrdered() = 0;
  // How many come before an element with this order and name.
  virtual size_t RankOf(uint64_t order, std::string_view name) = 0;
  // The elements that it gives may lack their values.
  virtual void VisitRanks(size_t first, size_t count, ElementVisitor visit) = 0;
};

}  // namespace gimbal::collection
