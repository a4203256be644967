#include "command/collection/head.h"

#include <algorithm>
#include <cstring>

namespace gimbal::collection {
namespace {

constexpr uint8_t kEarlierPartsFlag = 4;
constexpr uint8_t kLaterPartsFlag = 8;

uint8_t FlagsOf(const Head& head) {
  return (head.paging ? kPagedFlag : 0) | (head.has_field_deadlines ? kFieldDeadlinesFlag : 0) |
         (head.part.has_earlier ? kEarlierPartsFlag : 0) |
         (head.part.has_later ? kLaterPartsFlag : 0);
}

// The sizes are fixed, so that the store can overwrite a head in its place.
void AppendPaging(const Head::Paging& paging, std::string& out) {
  out.append(paging.id.data(), paging.id.size());
  AppendFixed(paging.next_free, out);
  AppendFixed(paging.size, out);
  AppendFixed(paging.ordered, out);
  AppendFixed(paging.bytes, out);
  AppendFixed(paging.expired_through, out);
}

Head::Paging TakePaging(std::string_view& in) {
  Head::Paging paging;
  TakeBytes(paging.id.size(), in).copy(paging.id.data(), paging.id.size());
  paging.next_free = TakeFixed<PageNumber>(in);
  paging.size = TakeFixed<uint32_t>(in);
  paging.ordered = TakeFixed<uint32_t>(in);
  paging.bytes = TakeFixed<uint64_t>(in);
  paging.expired_through = TakeFixed<WallMs>(in);
  return paging;
}

}  // namespace

Version VersionBefore(const CollectionId& id) {
  uint64_t version = 0;
  std::memcpy(&version, id.data(), sizeof version);
  return Version{version - 1};
}

std::optional<Head> HeadOf(const Record& record) {
  Head head{.elements = record.value, .deadline = record.expires_at};
  if (record.type == ValueType::kHash) return head;
  if (record.type != ValueType::kCollection) return std::nullopt;
  std::string_view& rest = head.elements;
  head.kind = TakeFixed<Kind>(rest);
  const auto flags = TakeFixed<uint8_t>(rest);
  head.part = {(flags & kEarlierPartsFlag) != 0, (flags & kLaterPartsFlag) != 0};
  if ((flags & kPagedFlag) != 0) head.paging = TakePaging(rest);
  if (head.part.IsOneOfSeveral()) head.part.load = TakeFixed<uint64_t>(rest);
  head.has_field_deadlines = (flags & kFieldDeadlinesFlag) != 0;
  if (head.has_field_deadlines) {
    head.deadline = TakeFixed<WallMs>(rest);
    head.last_field_deadline = TakeFixed<WallMs>(rest);
  }
  return head;
}

Record RecordOf(const Key& key, const Head& head, std::string& buffer) {
  Record record{key, head.elements, Version{}, ValueType::kHash, head.deadline};
  const uint8_t flags = FlagsOf(head);
  if (head.kind == Kind::kHash && flags == 0) return record;

  constexpr size_t kFixedBytesMax = 64;
  buffer.clear();
  buffer.reserve(kFixedBytesMax + head.elements.size());
  AppendFixed(head.kind, buffer);
  AppendFixed(flags, buffer);
  if (head.paging) AppendPaging(*head.paging, buffer);
  if (head.part.IsOneOfSeveral()) AppendFixed(head.part.load, buffer);
  if (head.has_field_deadlines) {
    AppendFixed(head.deadline, buffer);
    AppendFixed(head.last_field_deadline, buffer);
    if (const WallMs last = head.last_field_deadline; last != 0) {
      record.expires_at = head.deadline == 0 ? last : std::min(head.deadline, last);
    }
  }
  record.type = ValueType::kCollection;
  record.value = buffer += head.elements;
  return record;
}

void PutHead(const Key& key, const Head& head, Transaction& transaction,
             Transaction::Growth growth) {
  std::string buffer;
  const Record record = RecordOf(key, head, buffer);
  transaction.Put(key, record.type, record.value, record.expires_at, growth);
}

void PutAnchor(const CollectionId& id, const Key& head, Transaction& transaction) {
  std::string value(1, static_cast<char>(head.space));
  transaction.Put(PageKey(id, PageNumber::kAnchor).key(), ValueType::kString,
                  value.append(head.bytes), 0);
}

void RenameRecord(const Record& record, const Key& to, Transaction& transaction) {
  if (to == record.key) return;
  transaction.Put(to, record.type, record.value, record.expires_at);
  if (const auto id = IdInHead(record)) PutAnchor(*id, to, transaction);
  transaction.Delete(record.key);
}

std::optional<Key> HeadKeyIn(std::string_view anchor) {
  if (anchor.empty() || anchor.front() == kDeletingMark) return std::nullopt;
  return Key{anchor.substr(1), static_cast<KeySpace>(anchor.front())};
}

}  // namespace gimbal::collection
