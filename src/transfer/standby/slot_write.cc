#include "transfer/standby/slot_write.h"

#include <span>

#include "command/collection/parts.h"
#include "command/standby/steps.h"
#include "transfer/cluster/errand.h"

namespace gimbal::transfer {
namespace {

using client::Change;
using collection::AppendFixed;
using collection::Kind;
using standby::Step;

// At most 256 keys or elements, and then one step more.
constexpr size_t kPieceCost = 64 << 10;
// The first edit of a long string cuts all of it into chunks.
constexpr size_t kCostOfAStringsEdit = 16 << 10;

Kind KindOf(Change::Type type) {
  if (type == Change::Type::kSet) return Kind::kSet;
  if (type == Change::Type::kSortedSet) return Kind::kSortedSet;
  return type == Change::Type::kList ? Kind::kList : Kind::kHash;
}

// Its name may be a view of `buffer`.
collection::Element StoredElement(Kind kind, const Change::Element& element, std::string& buffer) {
  if (kind == Kind::kSortedSet) return {element.name, {}, collection::OrderOf(element.score)};
  if (kind != Kind::kList) {
    return {element.name, element.value, static_cast<uint64_t>(element.expires_at)};
  }
  buffer.clear();
  AppendFixed(element.position, buffer);
  return {buffer, element.value};
}

bool IsRenamed(const Change& change) { return change.edit && change.edit->from != change.key; }

class StepWriter {
 public:
  explicit StepWriter(SlotWrite& write) : write_(write) { write_.pieces.emplace_back(); }

  void AddAll(std::span<const Change> changes) {
    for (uint32_t i = 0; i < changes.size(); ++i) {
      if (IsRenamed(changes[i])) AddNumber(Step::kSetAside, changes[i].edit->from, i);
    }
    for (uint32_t i = 0; i < changes.size(); ++i) {
      if (IsRenamed(changes[i])) AddNumber(Step::kTakeBack, changes[i].key, i);
      changes[i].edit ? AddEdit(changes[i]) : AddWhole(changes[i]);
    }
  }

 private:
  void Add(Step step, const Record& record, size_t more_cost = 0) {
    if (piece_cost_ >= kPieceCost) {
      write_.pieces.emplace_back();
      piece_cost_ = 0;
    }
    AppendFixed(step, write_.pieces.back());
    AppendRecord(record, write_.pieces.back());
    const size_t cost = kCostOfARecord + EncodedSize(record) + more_cost;
    piece_cost_ += cost;
    write_.cost += cost;
  }

  template <typename Number>
  void AddNumber(Step step, std::string_view key, Number number) {
    std::string value;
    AppendFixed(number, value);
    Add(step, {{key}, value});
  }

  void AddWhole(const Change& change) {
    const Key key{change.key};
    if (change.type == Change::Type::kNone) {
      return Add(Step::kReplace, {.key = key, .type = ValueType::kTombstone});
    }
    if (change.type == Change::Type::kString) {
      return Add(Step::kReplace, {key, change.value, {}, ValueType::kString, change.expires_at});
    }
    const bool is_plain_hash =
        change.type == Change::Type::kHash && !change.is_large &&
        std::ranges::none_of(change.elements, [](const auto& one) { return one.expires_at != 0; });
    if (!is_plain_hash) return AddElements(change, change.elements, Step::kReplace);
    // Such a hash may have names that no part can hold.
    std::string fields;
    for (const auto& field : change.elements)
      collection::AppendPair({field.name, field.value}, fields);
    Add(Step::kReplace, {key, fields, {}, ValueType::kHash, change.expires_at});
  }

  void AddEdit(const Change& change) {
    if (change.type == Change::Type::kString) return AddBytes(change);
    const Change::Edit& edit = *change.edit;
    if (edit.expired_through != 0) AddNumber(Step::kExpireFields, change.key, edit.expired_through);
    AddElements(change, change.elements, Step::kPutElements);
    if (!edit.removed.empty()) AddElements(change, edit.removed, Step::kEraseElements);
  }

  void AddBytes(const Change& change) {
    const auto add = [&](uint64_t offset, std::string_view bytes, size_t more_cost) {
      std::string value;
      AppendFixed(static_cast<uint32_t>(change.edit->length.value_or(0)), value);
      AppendFixed(static_cast<uint32_t>(offset), value);
      value += bytes;
      Add(Step::kPutBytes, {{change.key}, value, {}, ValueType::kString, change.expires_at},
          more_cost);
    };
    add(0, {}, kCostOfAStringsEdit);
    for (const Change::Element& bytes : change.elements) add(bytes.position, bytes.value, 0);
  }

  void AddElements(const Change& change, std::span<const Change::Element> elements, Step step) {
    const auto add_part = [&](const Record& part) {
      const collection::Head head = *collection::HeadOf(part);
      size_t count = 0;
      for (std::string_view rest = head.elements; !rest.empty(); ++count)
        collection::TakePair(rest);
      Add(step, part, count * kCostOfARecord);
      if (step == Step::kReplace) step = Step::kPutElements;
    };
    const Kind kind = KindOf(change.type);
    collection::PartWriter parts({change.key}, kind, {}, change.expires_at, add_part);
    collection::ElementSorter sorter(kind);
    std::string buffer;
    for (const Change::Element& element : elements) {
      const collection::Element stored = StoredElement(kind, element, buffer);
      change.is_large ? sorter.Add(stored) : parts.Add(stored);
    }
    sorter.MoveTo(parts);
    parts.Finish();
  }

  SlotWrite& write_;
  size_t piece_cost_ = 0;
};

}  // namespace

SlotWrite SlotWrite::Of(const client::ChangeBatch& batch) {
  SlotWrite write{batch.kind == client::ChangeBatch::Kind::kSnapshot, batch.version};
  StepWriter(write).AddAll(batch.changes);
  return write;
}

bool SlotWrite::Absorb(const SlotWrite& next) {
  if (next.is_whole || cost + next.cost > kPieceCost) return false;
  pieces.back() += next.pieces.back();
  cost += next.cost;
  version = next.version;
  return true;
}

}  // namespace gimbal::transfer
