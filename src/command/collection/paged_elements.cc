#include "command/collection/paged_elements.h"

#include <algorithm>
#include <bit>
#include <limits>
#include <utility>
#include <vector>

#include "crypto/secrets.h"

namespace gimbal::collection {
namespace {

static_assert(kElementsMax <= Tree::kSizeMax);

// To hash, sort and encode it, for one tree.
constexpr Duration kWorkPerBuiltPair = 80ns;
// A long element is copied several times before its page is written, mostly into fresh memory.
constexpr Duration kWorkPerPutByte = 3ns;

std::string_view AfterPrefix(size_t prefix_bytes, std::string_view key) {
  TakeBytes(prefix_bytes, key);
  return key;
}

// `key_of` gives an element's key in the tree, or an empty one if it is not there.
void EraseFrom(Tree& tree, std::span<const Element> elements, WorkMeter& meter,
               absl::FunctionRef<std::string_view(const Element&)> key_of) {
  std::string encoded;
  for (const Element& element : elements) {
    meter.Charge(kWorkPerBuiltPair + std::ssize(element.name) * 1ns);
    if (const std::string_view key = key_of(element); !key.empty()) AppendPair({key, {}}, encoded);
  }
  std::vector<std::string_view> keys;
  for (std::string_view rest = encoded; !rest.empty();) keys.push_back(TakePair(rest).key);
  if (!std::ranges::is_sorted(keys)) std::ranges::sort(keys);
  tree.EraseAll(keys);
}

// The upper half of a cursor that stands among names with one hash: how many of them have been
// visited, and in the bits that are left, a fingerprint of the last. The lowest two give the split.
struct PlaceInHash {
  static constexpr int kSplitBits = 2;
  static constexpr int kCountBitsStep = 6;

  static uint32_t Of(size_t visited, std::string_view last, const CollectionId& id) {
    const int split = (static_cast<int>(std::bit_width(visited | 1)) - 1) / kCountBitsStep;
    // Salted, so that whoever chooses the names cannot make these collide too.
    const std::string digest = Sha256(std::string(id.data(), id.size()).append(last));
    std::string_view bytes = digest;
    const uint32_t counted =
        TakeFixed<uint32_t>(bytes) << CountBits(split) | static_cast<uint32_t>(visited);
    return counted << kSplitBits | split;
  }
  static size_t Visited(uint32_t place) {
    return place >> kSplitBits & ((1U << CountBits(place % (1U << kSplitBits))) - 1);
  }
  static uint32_t CountBits(uint32_t split) { return (split + 1) * kCountBitsStep; }
};

// Encodes pairs one after another, and makes a tree of them.
class TreeBuilder {
 public:
  template <typename Prefix>
  void Add(Prefix prefix, std::string_view name, std::string_view value) {
    AppendVarint(sizeof prefix + name.size(), encoded_);
    AppendFixed(prefix, encoded_);
    encoded_ += name;
    AppendVarint(value.size(), encoded_);
    encoded_ += value;
    ++count_;
  }

  void Fill(Tree& tree) const { tree.Build(encoded_, count_); }

 private:
  std::string encoded_;
  size_t count_ = 0;
};

}  // namespace

PagedElements::PagedElements(Kind kind, const Head::Paging& paging, Transaction& transaction)
    : layout_(LayoutOf(kind, /*may_have_deadlines=*/true)),
      pages_(transaction, paging.id, paging.next_free),
      by_name_(pages_, PageNumber::kRootByName, paging.size),
      by_order_(pages_, PageNumber::kRootByOrder, paging.ordered),
      bytes_(paging.bytes) {}

void PagedElements::Build(FlatElements& elements) {
  std::vector<std::pair<NameHash, const Element*>> hashed;
  hashed.reserve(elements.Size());
  for (const Element& element : elements.All()) {
    pages_.meter().Charge(kWorkPerBuiltPair);
    pages_.meter().ChargeRead(element.Bytes());
    hashed.emplace_back(HashOfName(element.name), &element);
    bytes_ += element.Bytes();
  }
  std::ranges::sort(hashed, [&](const auto& a, const auto& b) {
    if (a.first != b.first) return a.first < b.first;
    pages_.meter().ChargeRead(a.second->name.size());
    return a.second->name < b.second->name;
  });
  TreeBuilder by_name;
  std::string payload;
  for (const auto& [hash, element] : hashed) {
    payload.clear();
    AppendPayload(layout_, *element, payload);
    by_name.Add(hash, element->name, payload);
  }
  by_name.Fill(by_name_);

  TreeBuilder by_order;
  for (const Element* element : elements.Ordered()) by_order.Add(element->order, element->name, {});
  by_order.Fill(by_order_);
}

std::string_view PagedElements::NameKey(std::string_view name) {
  name_key_.clear();
  AppendFixed(HashOfName(name), name_key_);
  return name_key_ += name;
}

std::string_view PagedElements::OrderKey(uint64_t order, std::string_view name) {
  order_key_.clear();
  AppendFixed(order, order_key_);
  return order_key_ += name;
}

Element PagedElements::ElementIn(const Pair& pair) const {
  return ElementOf(layout_, AfterPrefix(sizeof(NameHash), pair.key), pair.value);
}

std::optional<Element> PagedElements::Find(std::string_view name) {
  const std::optional<std::string_view> payload = by_name_.Find(NameKey(name));
  return payload ? std::optional(ElementOf(layout_, name, *payload)) : std::nullopt;
}

// The element may be a view of a page that is about to change, so it is copied first.
std::optional<uint64_t> PagedElements::Put(const Element& element) {
  const std::optional<Element> old = Find(element.name);
  const std::string_view name = AfterPrefix(sizeof(NameHash), name_key_);
  std::string payload;
  pages_.meter().Charge(static_cast<int64_t>(element.Bytes()) * kWorkPerPutByte);
  AppendPayload(layout_, element, payload);
  by_name_.Put({name_key_, payload});
  bytes_ += element.Bytes() - (old ? old->Bytes() : 0);

  const uint64_t old_order = old ? old->order : 0;
  if (element.order != old_order) {
    if (element.order != 0) by_order_.Put({OrderKey(element.order, name), {}});
    if (old_order != 0) by_order_.Erase(OrderKey(old_order, name));
  }
  return old ? std::optional(old_order) : std::nullopt;
}

std::optional<uint64_t> PagedElements::Erase(std::string_view name) {
  const std::optional<Element> old = Find(name);
  if (!old) return std::nullopt;
  if (old->order != 0) by_order_.Erase(OrderKey(old->order, name));
  by_name_.Erase(name_key_);
  bytes_ -= old->Bytes();
  return old->order;
}

// The names are copied, because erasing changes the pages that they may be views of.
void PagedElements::EraseAll(std::span<const Element> elements) {
  std::string names;
  for (const Element& element : elements) {
    pages_.meter().ChargeRead(element.name.size());
    names += element.name;
    bytes_ -= element.Bytes();
  }
  std::vector<Element> copies(elements.begin(), elements.end());
  std::string_view rest = names;
  for (Element& copy : copies) copy.name = TakeBytes(copy.name.size(), rest);
  EraseFrom(by_name_, copies, pages_.meter(),
            [&](const Element& one) { return NameKey(one.name); });
  if (by_order_.size() == 0) return;
  EraseFrom(by_order_, copies, pages_.meter(), [&](const Element& one) {
    return one.order == 0 ? "" : OrderKey(one.order, one.name);
  });
}

// The cursor is the name to go on from, so removals at the front make it pass over nothing.
uint64_t PagedElements::ScanList(uint64_t cursor, size_t count, ElementVisitor visit) {
  std::string name;
  AppendFixed(cursor, name);
  const size_t first = by_name_.CountBelow(NameKey(name));
  const size_t end = std::min(first + count, Size());
  Visit(first, end - first, [&](Element element) {
    visit(element);
    cursor = TakeFixed<uint64_t>(element.name) + 1;
  });
  return end < Size() ? cursor : 0;
}

void PagedElements::Visit(size_t first, size_t count, ElementVisitor visit) {
  by_name_.Visit(first, count, [&](const Pair& pair) { visit(ElementIn(pair)); });
}

// The cursor holds the least hash that has not been visited in full, and a place among the names
// with that hash. A step goes on to the end of a hash, unless that is further than chance allows.
// If the name before that place is no longer the same, the hash is begun again.
uint64_t PagedElements::Scan(uint64_t cursor, size_t count, ElementVisitor visit) {
  if (layout_ == Layout::kPositioned) return ScanList(cursor, count, visit);
  constexpr int kHashBits = std::numeric_limits<NameHash>::digits;
  constexpr size_t kOvershootMax = 6;
  const auto count_below = [&](uint64_t hash) {
    if (hash > std::numeric_limits<NameHash>::max()) return Size();
    std::string key;
    AppendFixed(static_cast<NameHash>(hash), key);
    return by_name_.CountBelow(key);
  };
  const uint64_t first_hash = static_cast<NameHash>(cursor);
  size_t first = count_below(first_hash);
  const auto place_after = [&](size_t begin, size_t visited) {
    uint64_t place = 0;
    Visit(begin + visited - 1, 1, [&](const Element& last) {
      pages_.meter().Charge(std::ssize(last.name) * 1ns);
      place = PlaceInHash::Of(visited, last.name, pages_.id());
    });
    return place;
  };
  const auto place = static_cast<uint32_t>(cursor >> kHashBits);
  if (const size_t visited = PlaceInHash::Visited(place);
      visited > 0 && first + visited <= count_below(first_hash + 1) &&
      place_after(first, visited) == place) {
    first += visited;
  }
  size_t end = std::min(first + count, Size());
  uint64_t next = 0;
  if (end < Size()) {
    uint64_t last_hash = 0;
    Visit(end - 1, 1, [&](const Element& last) { last_hash = HashOfName(last.name); });
    const size_t end_of_hash = std::max(end, count_below(last_hash + 1));
    if (end_of_hash - end <= kOvershootMax) {
      end = end_of_hash;
      next = last_hash + 1;
    } else {
      const size_t begin = count_below(last_hash);
      next = place_after(begin, end - begin) << kHashBits | last_hash;
    }
  }
  Visit(first, end - first, visit);
  return end < Size() ? next : 0;
}

size_t PagedElements::RankOf(uint64_t order, std::string_view name) {
  return by_order_.CountBelow(OrderKey(order, name));
}

void PagedElements::VisitRanks(size_t first, size_t count, ElementVisitor visit) {
  by_order_.Visit(first, count, [&](const Pair& pair) {
    std::string_view name = pair.key;
    const auto order = TakeFixed<uint64_t>(name);
    visit({name, {}, order});
  });
}

void PagedElements::Save(Transaction::Growth growth, Head::Paging& paging) {
  pages_.Save(growth);
  paging.next_free = pages_.next_free();
  paging.size = static_cast<uint32_t>(by_name_.size());
  paging.ordered = static_cast<uint32_t>(by_order_.size());
  paging.bytes = bytes_;
}

}  // namespace gimbal::collection
