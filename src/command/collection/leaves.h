#pragma once

// Reading the leaves of a large collection without its trees, as the change feed does.

#include <optional>
#include <string_view>

#include "command/collection/element.h"
#include "command/collection/paged_elements.h"
#include "store/record/page_key.h"

namespace gimbal::collection {

// Nothing unless the key is that of a page in one of a collection's trees.
inline std::optional<CollectionId> IdOfTreePage(const Key& key) {
  if (key.space != KeySpace::kPage || key.bytes.size() != PageKey::kBytes) return std::nullopt;
  const PageNumber number = PageKey::NumberIn(key);
  return number < PageNumber::kRootByName ? std::nullopt : IdInKeyOf(number, key);
}

inline bool IsLeaf(const Record& page) { return page.value.starts_with('\0'); }

// The leaf is without its padding. One of the tree by order gives nothing.
inline void VisitLeaf(Kind kind, std::string_view leaf, ElementVisitor visit) {
  const bool has_order = kind == Kind::kHash || kind == Kind::kSortedSet;
  for (TakeBytes(1, leaf); !leaf.empty();) {
    Pair pair = TakePair(leaf);
    if (has_order && pair.value.empty()) return;
    TakeBytes(sizeof(NameHash), pair.key);
    visit(ElementOf(LayoutOf(kind, /*may_have_deadlines=*/true), pair.key, pair.value));
  }
}

}  // namespace gimbal::collection
