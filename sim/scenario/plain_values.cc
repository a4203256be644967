#include "sim/scenario/plain_values.h"

#include "command/collection/bitmap.h"
#include "command/collection/parts.h"
#include "sim/scenario/checks.h"

namespace gimbal::sim {
namespace {

using client::Change;

void JoinChunks(PlainValue& value) {
  for (const auto& [name, chunk] : std::exchange(value.elements, {})) {
    std::string_view number = name.empty() ? chunk.first : name;
    if (name.empty()) {
      value.string.resize(collection::TakeFixed<uint32_t>(number));
      continue;
    }
    const size_t at = collection::TakeFixed<uint16_t>(number) * collection::kChunkBytes;
    chunk.first.copy(&value.string[at], value.string.size() - at);
  }
}

PlainValue PlainValueOf(const Record& record, const SlotStore& store) {
  using enum Change::Type;
  const auto version = static_cast<uint64_t>(record.version);
  const std::optional<collection::Head> head = collection::HeadOf(record);
  if (!head) return {kString, version, record.expires_at, std::string(record.value)};
  constexpr std::array kTypes = {kHash, kSet, kSortedSet, kString, kList};
  PlainValue value{kTypes[static_cast<size_t>(head->kind)], version, head->deadline};
  const auto add = [&](const Record& whole_or_part) {
    const collection::Head part = *collection::HeadOf(whole_or_part);
    for (std::string_view rest = part.elements; !rest.empty();) {
      const collection::Element element = TakeElement(part.layout(), rest);
      value.elements[std::string(element.name)] = {std::string(element.value), element.order};
    }
  };
  const auto find = [&](const Key& key) { return store.Find(key); };
  if (!head->paging) add(record);
  Expect(!head->paging || collection::CutIntoParts(record, find, add), "an owner lacks a page");
  if (value.type == kString) JoinChunks(value);
  return value;
}

std::string NameIn(const Change& change, const Change::Element& element) {
  std::string name(element.name);
  if (change.type == Change::Type::kList) collection::AppendFixed(element.position, name);
  return name;
}

PlainValue OutcomeOf(const Change& change, const PlainSlot& before) {
  PlainValue value{.type = change.type, .string = std::string(change.value)};
  if (const auto& edit = change.edit) {
    const auto old = before.find(edit->from);
    Expect(old != before.end() && old->second.type == change.type, "an edit has nothing to go on");
    value = old->second;
    std::erase_if(value.elements, [&](const auto& field) {
      const uint64_t order = field.second.second;
      return order != 0 && std::cmp_less_equal(order, edit->expired_through);
    });
    for (const Change::Element& element : edit->removed) {
      Expect(value.elements.erase(NameIn(change, element)) == 1, "an edit removes what is absent");
    }
    value.string.resize(edit->length.value_or(value.string.size()));
  }
  value.version = change.version;
  value.expires_at = change.expires_at;
  for (const Change::Element& element : change.elements) {
    if (change.type == Change::Type::kString) {
      value.string.replace(element.position, element.value.size(), element.value);
      continue;
    }
    const bool has_score = change.type == Change::Type::kSortedSet;
    value.elements[NameIn(change, element)] = {
        std::string(element.value),
        has_score ? collection::OrderOf(element.score) : element.expires_at};
  }
  return value;
}

}  // namespace

PlainSlot PlainSlotAt(Cluster& cluster, Slot slot) {
  const Shard& owner = cluster.ShardOf(cluster.TabletOf(slot).Owner());
  const SlotStore& store = *owner.tablets().slots()[slot].copy->records;
  const std::string records = RecordsIn(store);
  PlainSlot plain;
  for (std::string_view run = records; const auto record = TakeRecord(run);) {
    if (record->key.space != KeySpace::kUser || record->IsTombstone()) continue;
    plain.emplace(record->key.bytes, PlainValueOf(*record, store));
  }
  return plain;
}

void ApplyBatch(const client::ChangeBatch& batch, PlainSlot& slot) {
  if (batch.kind == client::ChangeBatch::Kind::kSnapshot) slot.clear();
  PlainSlot outcomes;
  for (const Change& change : batch.changes) {
    Expect(outcomes.emplace(change.key, OutcomeOf(change, slot)).second, "a batch has a key twice");
  }
  for (auto& [key, value] : outcomes) {
    if (value.type == Change::Type::kNone) {
      slot.erase(key);
    } else {
      slot[key] = std::move(value);
    }
  }
}

}  // namespace gimbal::sim
