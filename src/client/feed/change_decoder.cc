#include "client/feed/change_decoder.h"

#include <algorithm>
#include <utility>

#include "command/collection/bitmap.h"
#include "command/collection/head.h"
#include "command/collection/leaves.h"

namespace gimbal::client {
namespace {

using collection::Element;
using collection::Head;
using collection::Kind;

Change::Type TypeOf(Kind kind) {
  switch (kind) {
    case Kind::kHash:
      return Change::Type::kHash;
    case Kind::kSet:
      return Change::Type::kSet;
    case Kind::kSortedSet:
      return Change::Type::kSortedSet;
    case Kind::kList:
      return Change::Type::kList;
    case Kind::kChunks:
      return Change::Type::kString;
  }
  return Change::Type::kNone;
}

template <typename Number>
Number NumberIn(std::string_view bytes) {
  return collection::TakeFixed<Number>(bytes);
}

size_t OffsetOfChunk(const Element& chunk) {
  return NumberIn<uint16_t>(chunk.name) * collection::kChunkBytes;
}

Change::Element Plain(Kind kind, const Element& element) {
  if (kind == Kind::kList) {
    return {.value = element.value, .position = NumberIn<uint64_t>(element.name)};
  }
  if (kind == Kind::kSortedSet) {
    return {.name = element.name, .score = collection::ScoreOf(element.order)};
  }
  return {element.name, element.value, 0, static_cast<int64_t>(element.order)};
}

void DropExpired(const Head& head, std::vector<Element>& elements) {
  if (head.kind != Kind::kHash) return;
  std::erase_if(elements, [&](const Element& field) {
    return field.order != 0 && std::cmp_less_equal(field.order, head.paging->expired_through);
  });
}

// Only the bytes that differ, since a chunk may reach past the string's end.
void AddChangedBytes(const Element& chunk, std::string_view old, Change& change) {
  if (chunk.name == collection::kSizeName) {
    change.edit->length = NumberIn<uint32_t>(chunk.value);
    return;
  }
  const auto is_same = [&](size_t at) {
    return chunk.value[at] == (at < old.size() ? old[at] : 0);
  };
  size_t begin = 0;
  size_t end = chunk.value.size();
  while (begin < end && is_same(begin)) ++begin;
  while (begin < end && is_same(end - 1)) --end;
  if (begin == end) return;
  change.elements.push_back(
      {.value = chunk.value.substr(begin, end - begin), .position = OffsetOfChunk(chunk) + begin});
}

// Both are in the order of their names.
void SetDifference(Kind kind, std::span<const Element> before, std::span<const Element> after,
                   Change& change) {
  auto old = before.begin();
  for (const Element& element : after) {
    for (; old != before.end() && old->name < element.name; ++old) {
      change.edit->removed.push_back(Plain(kind, *old));
    }
    const Element* was = old != before.end() && old->name == element.name ? &*old++ : nullptr;
    if (was != nullptr && was->value == element.value && was->order == element.order) continue;
    if (kind == Kind::kChunks) {
      AddChangedBytes(element, was == nullptr ? "" : was->value, change);
    } else {
      change.elements.push_back(Plain(kind, element));
    }
  }
  for (; old != before.end(); ++old) change.edit->removed.push_back(Plain(kind, *old));
}

}  // namespace

bool ChangeDecoder::Run::Read(std::string_view bytes) {
  keys.clear();
  leaves.clear();
  while (const std::optional<Record> record = TakeRecord(bytes)) {
    if (record->key.space == KeySpace::kUser) {
      keys.push_back(*record);
    } else if (const std::optional<CollectionId> id = collection::IdOfTreePage(record->key)) {
      leaves.emplace(*id, record->value);
    }
  }
  return bytes.empty();
}

ChangeDecoder::Elements ChangeDecoder::Run::ElementsOf(const CollectionId& id, Kind kind) const {
  Elements elements;
  for (auto [leaf, end] = leaves.equal_range(id); leaf != end; ++leaf) {
    collection::VisitLeaf(kind, leaf->second, [&](const Element& one) { elements.push_back(one); });
  }
  std::ranges::sort(elements, {}, &Element::name);
  return elements;
}

bool ChangeDecoder::Decode(std::string_view records, std::string_view replaced) {
  changes_.clear();
  joined_.clear();
  return written_.Read(records) && replaced_.Read(replaced) &&
         std::ranges::all_of(written_.keys, [&](const Record& record) { return Add(record); });
}

bool ChangeDecoder::Add(const Record& record) {
  Change& change = changes_.emplace_back();
  change.key = record.key.bytes;
  change.version = static_cast<uint64_t>(record.version);
  if (record.IsTombstone()) return true;
  const std::optional<Head> head = collection::HeadOf(record);
  change.type = head ? TypeOf(head->kind) : Change::Type::kString;
  change.expires_at = head ? head->deadline : record.expires_at;
  if (change.type == Change::Type::kNone) return false;
  if (!head) {
    change.value = record.value;
    return true;
  }
  if (!head->paging) {
    Elements elements;
    for (std::string_view rest = head->elements; !rest.empty();) {
      elements.push_back(TakeElement(head->layout(), rest));
    }
    SetWhole(head->kind, std::move(elements), change);
    return true;
  }

  change.is_large = true;
  const CollectionId& id = head->paging->id;
  Elements elements = written_.ElementsOf(id, head->kind);
  const bool has_all = elements.size() == head->paging->size;
  DropExpired(*head, elements);
  const auto old_head =
      std::ranges::find_if(replaced_.keys, [&](const Record& old) { return IdInHead(old) == id; });
  if (old_head == replaced_.keys.end()) {
    SetWhole(head->kind, std::move(elements), change);
    return has_all;
  }
  change.edit = Change::Edit{.from = old_head->key.bytes};
  if (head->paging->expired_through != collection::HeadOf(*old_head)->paging->expired_through) {
    change.edit->expired_through = head->paging->expired_through;
  }
  Elements before = replaced_.ElementsOf(id, head->kind);
  DropExpired(*head, before);
  SetDifference(head->kind, before, elements, change);
  return true;
}

void ChangeDecoder::SetWhole(Kind kind, Elements elements, Change& change) {
  if (kind == Kind::kSortedSet || kind == Kind::kList || kind == Kind::kChunks) {
    std::ranges::sort(elements, {},
                      [](const Element& one) { return std::pair(one.order, one.name); });
  }
  if (kind != Kind::kChunks) {
    change.elements.reserve(elements.size());
    for (const Element& element : elements) change.elements.push_back(Plain(kind, element));
    return;
  }
  // The size comes first.
  std::string& joined = joined_.emplace_back();
  for (const Element& chunk : elements) {
    if (chunk.name == collection::kSizeName) {
      joined.resize(std::min<size_t>(NumberIn<uint32_t>(chunk.value), kValueBytesMax));
    } else if (const size_t offset = OffsetOfChunk(chunk); offset < joined.size()) {
      chunk.value.copy(&joined[offset], joined.size() - offset);
    }
  }
  change.value = joined;
}

}  // namespace gimbal::client
