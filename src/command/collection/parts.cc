#include "command/collection/parts.h"

#include <absl/container/inlined_vector.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <cstdlib>
#include <utility>

#include "command/arguments.h"
#include "command/collection/collection.h"
#include "command/collection/list.h"

namespace gimbal::collection {
namespace {

constexpr size_t kPartElementsMax = 256;
constexpr size_t kPartBytes = 32 * 1024;

// A load that sends no part for this long has been abandoned.
constexpr WallMs kLoadTimeoutMs = 10 * 60'000;
// The number of the latest part follows, if it had one.
constexpr std::string_view kLoading = "loading";
constexpr std::string_view kLoaded = "loaded";
constexpr std::string_view kPartNumberMark = "#part";

// The hidden keys of one load, which are shorter than those of pages.
std::string LoadKey(char purpose, const Record& part) {
  std::string key(1, purpose);
  AppendFixed(DigestOf(part.key.bytes), key);
  AppendFixed(HeadOf(part)->part.load, key);
  return key;
}

bool IsValidIn(Kind kind, const Element& element) {
  if (!FitsInAPage(element)) return false;
  if (kind == Kind::kSortedSet) {
    return !std::isnan(ScoreOf(element.order)) && OrderOf(ScoreOf(element.order)) == element.order;
  }
  if (kind == Kind::kList) return IsListPosition(element.name);
  if (kind == Kind::kSet) return element.value.empty();
  return std::cmp_less_equal(element.order, kFieldDeadlineMax);
}

void PutElements(const Head& head, Collection& collection) {
  for (std::string_view rest = head.elements; !rest.empty();) {
    const Element element = TakeElement(head.layout(), rest);
    const bool has_expired = head.kind == Kind::kHash && element.order != 0 &&
                             std::cmp_less_equal(element.order, collection.Now());
    if (!has_expired) collection.Put(element);
  }
}

// Reads pages outside a cluster. Its time is 0, so nothing expires.
class LoosePages final : public Transaction {
 public:
  explicit LoosePages(PageFinder find_page) : find_page_(find_page) {}

  WallMs Now() const override { return 0; }

 private:
  std::optional<Record> DoGet(const Key& key, Version /*since*/) override {
    return find_page_(key);
  }

  // Listing a collection needs none of these.
  uint64_t StampOf(const Key& /*key*/) override { std::abort(); }
  std::optional<uint32_t> Scan(uint32_t /*hash_from*/, size_t /*count*/,
                               absl::FunctionRef<void(const Record&)> /*visit*/) override {
    std::abort();
  }
  uint32_t ScanPositionOf(const Key& /*key*/) const override { std::abort(); }
  KeyCount CountKeysToEndOfTablet(Counted /*counted*/) override { std::abort(); }
  DiskCount CountDisks(Slot /*last_slot*/, Version /*after*/, Version /*version*/) override {
    std::abort();
  }
  size_t CountKeysOfSlot() override { std::abort(); }
  size_t WrittenBytes() const override { std::abort(); }
  void DiscardWrites() override { std::abort(); }
  size_t Savepoint() const override { std::abort(); }
  void RollBackTo(size_t /*savepoint*/) override { std::abort(); }
  Version WriteVersion() const override { std::abort(); }
  const Clock& clock() const override { std::abort(); }
  void DoPut(const Key& /*key*/, ValueType /*type*/, std::string_view /*value*/,
             WallMs /*expires_at*/, Growth /*growth*/) override {
    std::abort();
  }
  void DoDelete(const Key& /*key*/) override { std::abort(); }

  PageFinder find_page_;
};

}  // namespace

PartWriter::PartWriter(const Key& key, Kind kind, Version version, WallMs deadline, Output output)
    : key_(key),
      version_(version),
      head_{.kind = kind, .deadline = deadline, .has_field_deadlines = kind == Kind::kHash},
      output_(output) {}

void PartWriter::Add(const Element& element) {
  const bool is_full =
      count_ == kPartElementsMax || elements_.size() + element.Bytes() > kPartBytes;
  if (count_ > 0 && is_full) Write(/*has_later=*/true);
  AppendElement(head_.layout(), element, elements_);
  ++count_;
}

void PartWriter::Write(bool has_later) {
  head_.part.has_later = has_later;
  head_.elements = elements_;
  std::string buffer;
  Record record = RecordOf(key_, head_, buffer);
  record.version = version_;
  output_(record);
  head_.part.has_earlier = true;
  elements_.clear();
  count_ = 0;
}

void ElementSorter::Add(const Element& element) {
  places_.emplace_back(NameHashOf(layout_, element.name), bytes_.size());
  AppendFixed(element.order, bytes_);
  AppendPair({element.name, element.value}, bytes_);
}

void ElementSorter::MoveTo(PartWriter& writer) {
  if (bytes_.size() > kPartBytes) std::ranges::sort(places_);
  for (const auto& [hash, offset] : places_) {
    std::string_view rest = std::string_view(bytes_).substr(offset);
    const auto order = TakeFixed<uint64_t>(rest);
    const Pair pair = TakePair(rest);
    writer.Add({pair.key, pair.value, order});
  }
  bytes_.clear();
  places_.clear();
}

bool CutIntoParts(const Record& head, PageFinder find_page, PartWriter::Output output) {
  const Head decoded = *HeadOf(head);
  LoosePages pages(find_page);
  Collection collection(head.key, decoded.kind, head, pages);
  collection.VisitAll([](const Element&) {});
  if (!collection.error().empty()) return false;
  PartWriter writer(head.key, decoded.kind, head.version, decoded.deadline, output);
  collection.VisitAll([&](const Element& element) { writer.Add(element); });
  writer.Finish();
  return true;
}

void WriteTag(const Record& head, Version named_at, PartWriter::Output output) {
  const CollectionId id = *IdInHead(head);
  const Head empty{.kind = HeadOf(head)->kind,
                   .part = {.has_later = true, .load = DigestOf({id.data(), id.size()})}};
  std::string buffer;
  Record tag = RecordOf(head.key, empty, buffer);
  tag.version = named_at > Next(VersionBefore(id)) ? named_at : Version{1};
  output(tag);
}

std::optional<Tag> TagIn(const Record& record) {
  const std::optional<Head> head = HeadOf(record);
  if (!head || !head->part.has_later || !head->elements.empty()) return std::nullopt;
  return Tag{head->part.load, record.version};
}

std::string KeyForPart(Slot slot, uint32_t number) {
  return fmt::format("{{{}}}{}{}", ShortKeyOf(slot), kPartNumberMark, number);
}

std::optional<uint32_t> PartNumberIn(std::string_view key) {
  const size_t at = key.rfind(kPartNumberMark);
  if (at == std::string_view::npos) return std::nullopt;
  return ParseInteger<uint32_t>(key.substr(at + kPartNumberMark.size()));
}

bool IsPart(const Record& record) {
  const std::optional<Head> head = HeadOf(record);
  return head && head->part.IsOneOfSeveral();
}

bool IsLastPartOrWhole(const Record& record) {
  return record.type != ValueType::kCollection || !HeadOf(record)->part.has_later;
}

bool IsLoadable(const Record& record, WorkMeter& meter) {
  const Head head = *HeadOf(record);
  if (head.kind > Kind::kList || head.paging || head.deadline < 0) return false;
  for (std::string_view rest = head.elements; !rest.empty();) {
    meter.Charge(20ns);
    if (!IsValidIn(head.kind, TakeElement(head.layout(), rest))) return false;
  }
  return true;
}

bool IsLoadableHash(const Record& record, WorkMeter& meter) {
  absl::InlinedVector<std::string_view, 32> names;
  std::string encoded;
  for (std::string_view rest = record.value; !rest.empty();) {
    meter.Charge(100ns);
    const Pair pair = TakePair(rest);
    names.push_back(pair.key);
    AppendPair(pair, encoded);
  }
  if (encoded != record.value) return false;
  std::ranges::sort(names);
  return !names.empty() && std::ranges::adjacent_find(names) == names.end();
}

bool IsLoadableInto(Slot slot, const Record& record, WorkMeter& meter) {
  return record.key.space == KeySpace::kUser && SlotOfKey(record.key.bytes) == slot &&
         (record.type != ValueType::kHash || IsLoadableHash(record, meter)) &&
         (record.type != ValueType::kCollection || IsLoadable(record, meter));
}

void LoadWhole(const Record& record, Transaction& transaction) {
  const Head head = *HeadOf(record);
  Collection collection(record.key, head.kind, std::nullopt, transaction);
  collection.SetDeadline(head.deadline);
  PutElements(head, collection);
  collection.Save();
}

std::string_view LoadPart(const Record& part, std::optional<uint32_t> number, bool discards,
                          Transaction& transaction) {
  const Head head = *HeadOf(part);
  const std::string state_name = LoadKey('s', part);
  const std::string gathered_name = LoadKey('g', part);
  const Key state_key{state_name, KeySpace::kPage};
  const Key gathered_key{gathered_name, KeySpace::kPage};
  if (head.part.has_earlier) {
    const std::optional<Record> state = transaction.Peek(state_key);
    if (!state) return "ERR the earlier parts of this collection have expired, or were never sent";
    if (state->value == kLoaded) return {};
    const auto latest = ParseInteger<uint32_t>(state->value.substr(kLoading.size()));
    if (number && latest && *number > *latest + 1) {
      return "ERR some earlier parts of this collection were lost, as in a recovery";
    }
  }

  const WallMs timeout = transaction.LatestNow() + kLoadTimeoutMs;
  const bool needs_elements = !discards && !part.ExpiredAt(transaction.Now());
  if (needs_elements) {
    Collection collection(gathered_key, head.kind,
                          head.part.has_earlier ? transaction.Peek(gathered_key) : std::nullopt,
                          transaction);
    collection.SetDeadline(head.part.has_later ? timeout : head.deadline);
    PutElements(head, collection);
    if (const std::string_view error = collection.Save(); !error.empty()) return error;
  }
  const bool goes_on = needs_elements && head.part.has_later;
  std::string state(goes_on ? kLoading : kLoaded);
  if (goes_on && number) state += std::to_string(*number);
  transaction.Put(state_key, ValueType::kString, state, timeout);
  if (goes_on) return {};

  const std::optional<Record> gathered = transaction.Peek(gathered_key);
  if (gathered && needs_elements) {
    RenameRecord(*gathered, part.key, transaction);
    return {};
  }
  if (gathered) transaction.Delete(gathered_key);
  // The collection takes the key's place, and it or all its fields have expired since.
  if (!discards && transaction.Peek(part.key)) transaction.Delete(part.key);
  return {};
}

}  // namespace gimbal::collection
