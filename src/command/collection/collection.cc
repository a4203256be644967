#include "command/collection/collection.h"

#include <algorithm>
#include <cstring>
#include <utility>
#include <vector>

#include "base/marks.h"
#include "command/arguments.h"
#include "command/collection/origin.h"

namespace gimbal::collection {
namespace {

// In a move this is never sent: the request runs again when the pages have arrived.
constexpr std::string_view kLacksPages =
    "ERR a part of this collection was lost with its servers: delete the key";
constexpr std::string_view kTooManyElements =
    "ERR the collection is too large: the limit is 10,000,000 elements";
constexpr std::string_view kElementTooLarge =
    "ERR the element is too large: the limit is 64 KiB for a name, and 1 MiB with its value";

// No two transactions of a slot have the same version. Each collection that a transaction makes
// writes its anchor at once, so the next one sees more bytes written.
CollectionId NewId(const Transaction& transaction) {
  const Version version = transaction.WriteVersion();
  const auto written = static_cast<uint32_t>(transaction.WrittenBytes());
  CollectionId id;
  static_assert(sizeof id == sizeof version + sizeof written);
  std::memcpy(id.data(), &version, sizeof version);
  std::memcpy(id.data() + sizeof version, &written, sizeof written);
  return id;
}

}  // namespace

Collection::Collection(const Key& key, Kind kind, const std::optional<Record>& record,
                       Transaction& transaction)
    : key_(key),
      transaction_(transaction),
      head_{.kind = kind},
      elements_(std::in_place_type<FlatElements>, head_.layout(), "", transaction.meter()) {
  if (!record) return;
  const std::optional<Head> head = HeadOf(*record);
  if (!head || head->kind != kind) {
    error_ = kWrongType;
    return;
  }
  existed_ = true;
  head_ = *head;
  if (head_.paging) {
    elements_.emplace<PagedElements>(kind, *head_.paging, transaction);
  } else {
    elements_.emplace<FlatElements>(head_.layout(), head_.elements, transaction.meter());
    Expire();
  }
}

Elements& Collection::Get() {
  return std::visit([](Elements& elements) -> Elements& { return elements; }, elements_);
}

std::string_view Collection::error() const {
  const auto* paged = std::get_if<PagedElements>(&elements_);
  return paged != nullptr && paged->lacks_pages() ? kLacksPages : error_;
}

// An earlier owner's clock may have been ahead of this one.
WallMs Collection::AbsentThrough() const {
  return std::max({transaction_.Now(), least_now_, ExpiredThrough()});
}

bool Collection::IsHidden(uint64_t order) const {
  return MayHaveExpired() && order != 0 && std::cmp_less_equal(order, ExpiredThrough());
}

size_t Collection::CountThrough(WallMs deadline) {
  if (!MayHaveExpired() || deadline == 0) return 0;
  return Get().RankOf(static_cast<uint64_t>(deadline) + 1, {});
}

void Collection::Expire() {
  if (!MayHaveExpired()) return;
  const size_t expired = CountThrough(AbsentThrough());
  if (expired == 0 || expired == CountThrough(ExpiredThrough())) return;
  Mark("collection.fields_expired");
  met_expired_fields_ = true;
  if (head_.paging) {
    head_.paging->expired_through = AbsentThrough();
  } else {
    EraseEach(0, expired);
  }
  aged_ = !Planted("collection.trusts_the_wall_clock");
}

size_t Collection::Size() {
  Expire();
  return Get().Size() - CountThrough(ExpiredThrough());
}

std::optional<Element> Collection::Find(std::string_view name) {
  const std::optional<Element> element = Get().Find(name);
  if (!element || !MayHaveExpired() || element->order == 0) return element;
  if (std::cmp_greater(element->order, AbsentThrough())) return element;
  if (!IsHidden(element->order)) Expire();
  return std::nullopt;
}

bool Collection::Put(const Element& element) {
  if (head_.paging && !FitsInAPage(element)) {
    error_ = kElementTooLarge;
    return false;
  }
  if (element.order != 0 && std::cmp_less_equal(element.order, ExpiredThrough()) &&
      std::cmp_greater(element.order, Now())) {
    return PutAmongHidden(element);
  }
  const std::optional<uint64_t> old_order = Get().Put(element);
  changed_ = true;
  growth_ = Transaction::Growth::kAny;
  if (head_.kind != Kind::kHash) return !old_order;
  deadlines_changed_ |= element.order != old_order.value_or(0) || (!old_order && MayHaveExpired());
  return !old_order || (*old_order != 0 && std::cmp_less_equal(*old_order, AbsentThrough()));
}

// The clocks have been set back. The mark comes down to below the field, so the fields that it
// would then show again must go first.
bool Collection::PutAmongHidden(const Element& field) {
  // Erasing moves what is in a page.
  const std::string name(field.name);
  const std::string value(field.value);
  const WallMs mark = static_cast<WallMs>(field.order) - 1;
  const size_t staying = CountThrough(mark);
  const size_t hidden = CountThrough(ExpiredThrough());
  if (hidden > staying) EraseEach(staying, hidden - staying);
  head_.paging->expired_through = mark;
  return Put({name, value, field.order});
}

void Collection::PutDeadline(const Element& field) {
  const Transaction::Growth growth = growth_;
  Put(field);
  growth_ = growth;
}

void Collection::EraseAll(std::span<const Element> elements) {
  Get().EraseAll(elements);
  changed_ |= !elements.empty();
}

bool Collection::Erase(std::string_view name) {
  if (MayHaveExpired() && !Find(name)) return false;
  if (!Get().Erase(name)) return false;
  changed_ = true;
  deadlines_changed_ |= MayHaveExpired();
  return true;
}

// The pages are left to be deleted in the background, as after a DEL.
void Collection::Assign(std::span<const Element> elements) {
  error_ = error();
  head_ = {.kind = head_.kind, .deadline = head_.deadline};
  elements_.emplace<FlatElements>(head_.layout(), "", transaction_.meter()).Assign(elements);
  changed_ = true;
  if (!existed_) growth_ = Transaction::Growth::kAny;
}

void Collection::VisitAll(ElementVisitor visit) {
  Expire();
  Get().Visit(0, Get().Size(), [&](const Element& element) {
    if (!IsHidden(element.order)) visit(element);
  });
}

bool Collection::AreFew(size_t elements) {
  // Looking up one position costs about as much as passing over this many.
  constexpr size_t kPassedPerLookup = 16;
  return elements <= Size() / kPassedPerLookup;
}

std::optional<Element> Collection::At(size_t place) {
  std::optional<Element> found;
  Get().Visit(place, 1, [&](const Element& element) {
    if (!IsHidden(element.order)) found = element;
  });
  return found;
}

void Collection::VisitPositions(std::span<const size_t> positions, ElementVisitor visit) {
  if (Size() == Places() && AreFew(positions.size())) {
    for (const size_t position : positions) Get().Visit(position, 1, visit);
    return;
  }
  size_t position = 0;
  VisitAll([&](const Element& element) {
    for (; !positions.empty() && positions.front() == position; positions = positions.subspan(1)) {
      visit(element);
    }
    ++position;
  });
}

uint64_t Collection::Scan(uint64_t cursor, size_t count, ElementVisitor visit) {
  Expire();
  return Get().Scan(cursor, count, [&](const Element& element) {
    if (!IsHidden(element.order)) visit(element);
  });
}

void Collection::VisitRanks(size_t first, size_t count, ElementVisitor visit) {
  kind() == Kind::kList ? Get().Visit(first, count, visit) : Get().VisitRanks(first, count, visit);
}

// Erasing in place needs no memory, so a full server allows it. Building what stays does, and is
// for when that is nothing, or when erasing would not fit in a request.
void Collection::EraseRanks(std::initializer_list<Ranks> ranges) {
  constexpr size_t kErasedMax = 50'000;
  constexpr size_t kBuiltPerErased = 2;
  size_t count = 0;
  for (const Ranks range : ranges) count += range.count;
  if (count == 0) return;
  const size_t size = Size();
  const size_t staying = size - count;
  const bool builds = staying == 0 || (count > kErasedMax && staying <= count * kBuiltPerErased);
  std::vector<Element> elements = RoomForElements(builds ? staying : count, meter());
  const auto take = [&](const Element& element) { elements.push_back(element); };
  size_t next = 0;
  for (const Ranks range : ranges) {
    builds ? VisitRanks(next, range.first - next, take)
           : VisitRanks(range.first, range.count, take);
    next = range.first + range.count;
  }
  if (!builds) return EraseAll(elements);
  VisitRanks(next, size - next, take);
  Assign(elements);
}

// The names are copied, because erasing one moves the others in their page.
void Collection::EraseEach(size_t first_rank, size_t count) {
  std::string names;
  VisitRanks(first_rank, count, [&](const Element& element) {
    transaction_.meter().ChargeRead(element.name.size());
    AppendPair({element.name, {}}, names);
  });
  for (std::string_view rest = names; !rest.empty();) Get().Erase(TakePair(rest).key);
  aged_ = true;
  deadlines_changed_ |= MayHaveExpired();
}

size_t Collection::PurgeExpired(size_t count) {
  Expire();
  count = std::min(count, CountThrough(ExpiredThrough()));
  if (count > 0) EraseEach(0, count);
  return count;
}

std::optional<uint64_t> Collection::OrderAt(size_t rank) {
  std::optional<uint64_t> order;
  Get().VisitRanks(rank, 1, [&](const Element& element) { order = element.order; });
  return order;
}

void Collection::SetTimer() {
  if (!head_.paging || !MayHaveExpired()) return;
  const auto first = static_cast<WallMs>(OrderAt(0).value_or(0));
  if (first == 0) return;
  const PageKey timer(head_.paging->id, PageNumber::kTimer);
  const std::optional<Record> set = transaction_.Peek(timer.key(), VersionBefore(head_.paging->id));
  if (set && set->expires_at <= first) return;
  transaction_.Put(timer.key(), ValueType::kString, {}, first, growth_);
}

void Collection::UpdateFieldDeadlines() {
  const size_t size = Get().Size();
  const size_t ordered = Get().CountOrdered();
  head_.has_field_deadlines = ordered > 0;
  const bool all = ordered > 0 && ordered == size;
  head_.last_field_deadline = all ? static_cast<WallMs>(OrderAt(size - 1).value_or(0)) : 0;
}

std::optional<Version> Collection::ReviewOrigin() {
  const Epoch recovered = transaction_.LastRecovery();
  const std::optional<Record> before =
      recovered == Epoch{} ? std::nullopt : transaction_.Peek(key_);
  if (!before) return std::nullopt;
  if (changed_) {
    // A change in its pages may leave the head as it is.
    const bool keeps_version = before->version == transaction_.WriteVersion();
    if (keeps_version || Get().Size() == 0) ForgetOrigin(*before, transaction_);
    return std::nullopt;
  }
  const Version origin = OriginOf(*before, transaction_);
  return EpochOf(origin) < recovered ? std::optional(origin) : std::nullopt;
}

std::string_view Collection::Save() {
  if (!(changed_ || aged_) || !error().empty()) return error();
  if (met_expired_fields_) transaction_.NoteExpiry(key_);
  if (deadlines_changed_) UpdateFieldDeadlines();
  if (Get().Size() > kElementsMax) error_ = kTooManyElements;
  if (!error().empty()) return error();

  const std::optional<Version> origin = kind() == Kind::kHash ? ReviewOrigin() : std::nullopt;
  const WallMs last = head_.last_field_deadline;
  if (Get().Size() == 0 || (last != 0 && last <= AbsentThrough())) {
    if (transaction_.Peek(key_)) transaction_.Delete(key_);
  } else if (auto* paged = std::get_if<PagedElements>(&elements_)) {
    SavePaged(*paged);
  } else {
    SaveFlat(std::get<FlatElements>(elements_));
  }
  if (origin && error().empty()) NoteOrigin(key_, *origin, transaction_);
  return error();
}

// Pages take more memory, and a full server must allow a command that adds no field.
bool Collection::MustStayFlat(size_t bytes) const {
  // `bytes` allows only two for an element's lengths. Without deadlines, the hash has only shrunk.
  const bool fits = !head_.has_field_deadlines || bytes <= kValueBytesMax / 2;
  return kind() == Kind::kHash && growth_ == Transaction::Growth::kNone && fits &&
         transaction_.IsShortOfMemory();
}

void Collection::SaveFlat(FlatElements& flat) {
  size_t bytes = 0;
  bool fits_in_pages = true;
  for (const Element& element : flat.All()) {
    constexpr size_t kLengthBytes = 2;
    bytes += element.Bytes() + kLengthBytes + (element.order != 0 ? sizeof element.order : 0);
    fits_in_pages &= FitsInAPage(element);
  }
  if (bytes > kFlatBytesMax && fits_in_pages && !MustStayFlat(bytes)) return SaveInNewPages(flat);

  // A plain hash with a name that is too long for a page stays one record, of up to 1 MiB.
  const bool is_plain_hash = head_.kind == Kind::kHash && !head_.has_field_deadlines;
  std::string encoded;
  if (bytes <= kValueBytesMax) {
    encoded.reserve(bytes);
    for (const Element& element : flat.All()) AppendElement(head_.layout(), element, encoded);
  }
  if (bytes > kValueBytesMax || encoded.size() > kValueBytesMax ||
      !(is_plain_hash || fits_in_pages)) {
    error_ = kElementTooLarge;
    return;
  }
  Head head = head_;
  head.elements = encoded;
  PutHead(key_, head, transaction_, growth_);
}

void Collection::SaveInNewPages(FlatElements& flat) {
  Mark("collection.moved_into_pages");
  head_.elements = {};
  head_.paging = {.id = NewId(transaction_)};
  growth_ = Transaction::Growth::kAny;
  PutAnchor(head_.paging->id, key_, transaction_);
  PagedElements paged(head_.kind, *head_.paging, transaction_);
  paged.Build(flat);
  paged.Save(growth_, *head_.paging);
  PutHead(key_, head_, transaction_, growth_);
}

// A new collection gets its timer when the owner first reviews it.
void Collection::SavePaged(PagedElements& paged) {
  if (deadlines_changed_) SetTimer();
  if (paged.lacks_pages()) return;
  paged.Save(growth_, *head_.paging);
  PutHead(key_, head_, transaction_, growth_);
}

std::vector<Element> RoomForElements(size_t count, WorkMeter& meter) {
  meter.Charge(static_cast<int64_t>(count * sizeof(Element)) * 1ns);
  std::vector<Element> elements;
  elements.reserve(count);
  return elements;
}

void WithCollection(std::string_view key, Kind kind, Transaction& transaction, Reply& reply,
                    absl::FunctionRef<void(Collection&)> command) {
  Collection collection({key}, kind, transaction);
  UseAndSave(collection, reply, command);
}

}  // namespace gimbal::collection
