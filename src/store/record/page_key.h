#pragma once

// How the records of a large collection are named. The user's key holds only a head. The elements
// are in pages, which are records of the same slot in KeySpace::kPage. The store knows just enough
// of this to notice when a collection may have lost its head. See docs/commands.md.

#include <array>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <optional>
#include <string_view>

#include "store/record/record.h"

namespace gimbal {

// Never used twice in a slot, so a page cannot be taken for one of a later collection.
using CollectionId = std::array<char, 12>;

enum class PageNumber : uint64_t {
  // Names the key that holds the head. It is the first page to be written and the last to go.
  kAnchor,
  // An empty record that expires when the first of a hash's fields does.
  kTimer,
  kRootByName,
  kRootByOrder,
  kFirstAllocated,
};

class PageKey {
 public:
  static constexpr size_t kBytes = sizeof(CollectionId) + sizeof(PageNumber);

  PageKey(const CollectionId& id, PageNumber number) {
    std::memcpy(bytes_.data(), id.data(), id.size());
    std::memcpy(bytes_.data() + id.size(), &number, sizeof number);
  }

  // The key must have kBytes.
  static PageNumber NumberIn(const Key& key) {
    PageNumber number{};
    std::memcpy(&number, key.bytes.data() + sizeof(CollectionId), sizeof number);
    return number;
  }

  // The view lasts as long as this object.
  Key key() const { return {{bytes_.data(), bytes_.size()}, KeySpace::kPage}; }

 private:
  std::array<char, kBytes> bytes_;
};

// The value of a ValueType::kCollection begins with a byte for its kind and a byte of flags. If it
// has this flag, the id comes next.
inline constexpr uint8_t kPagedFlag = 1;
inline constexpr uint8_t kFieldDeadlinesFlag = 2;

// Nothing unless the record is the head of a collection that has pages.
inline std::optional<CollectionId> IdInHead(const Record& record) {
  constexpr size_t kIdAt = 2;
  if (record.type != ValueType::kCollection || record.value.size() < kIdAt + sizeof(CollectionId) ||
      (record.value[1] & kPagedFlag) == 0) {
    return std::nullopt;
  }
  CollectionId id;
  record.value.copy(id.data(), id.size(), kIdAt);
  return id;
}

// Nothing unless the key is that of this page of some collection.
inline std::optional<CollectionId> IdInKeyOf(PageNumber number, const Key& key) {
  if (key.space != KeySpace::kPage || key.bytes.size() != PageKey::kBytes) return std::nullopt;
  CollectionId id;
  key.bytes.copy(id.data(), id.size());
  return key == PageKey(id, number).key() ? std::optional(id) : std::nullopt;
}

}  // namespace gimbal
