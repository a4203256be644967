#include "command/collection/pages.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <utility>

namespace gimbal::collection {
namespace {

// A change to one element of a sorted set touches about this many.
constexpr size_t kUsualPages = 14;
// Room for an ordinary element, so that adding one does not allocate again.
constexpr size_t kSpareBytes = 64;

// A page is stored with padding, whose last byte gives its length. Most changes then leave the
// record's size as it was, and the store overwrites it in place instead of making garbage.
constexpr size_t kPaddingStep = 64;

void Pad(size_t old_size, std::string& page) {
  const bool keeps_size = old_size > page.size() && old_size <= page.size() + 2 * kPaddingStep;
  const size_t rounded = std::min((page.size() / kPaddingStep + 1) * kPaddingStep, kValueBytesMax);
  const size_t padding = (keeps_size ? old_size : rounded) - page.size();
  page.append(padding, static_cast<char>(padding));
}

}  // namespace

std::string_view Pages::WithoutPadding(std::string_view stored) {
  const size_t padding = stored.empty() ? 0 : static_cast<uint8_t>(stored.back());
  return stored.substr(0, stored.size() - std::min(padding, stored.size()));
}

std::string_view Pages::Load(PageNumber number) {
  if (pages_.empty()) pages_.reserve(kUsualPages);
  const auto [place, is_new] = pages_.try_emplace(number);
  Page& page = place->second;
  if (is_new) {
    const std::optional<Record> record = transaction_.Peek(PageKey(id_, number).key());
    if (record) page.stored = record->value;
  }
  return page.is_edited ? std::string_view(page.edited) : WithoutPadding(page.stored);
}

std::string_view Pages::Read(PageNumber number) {
  const std::string_view bytes = Load(number);
  any_missing_ |= bytes.empty();
  return bytes;
}

std::string& Pages::Edit(PageNumber number) {
  Page& page = pages_[number];
  if (!std::exchange(page.is_edited, true)) {
    meter().ChargeRead(page.stored.size());
    page.edited.reserve(page.stored.size() + kSpareBytes);
    page.edited = WithoutPadding(page.stored);
  }
  return page.edited;
}

void Pages::Write(PageNumber number, std::string bytes) {
  Page& page = pages_[number];
  page.is_edited = true;
  page.edited = std::move(bytes);
  if (!page.edited.empty()) page.edited.reserve(sizeof page.edited);
}

PageNumber Pages::Allocate() {
  return std::exchange(next_free_, PageNumber{static_cast<uint64_t>(next_free_) + 1});
}

// The table's order differs from one process to the next, and a log entry must not.
void Pages::Save(Transaction::Growth growth) {
  absl::InlinedVector<std::pair<PageNumber, Page*>, kUsualPages> edited;
  for (auto& [number, page] : pages_) {
    // The counts above an element that has only moved are often what they were.
    if (page.is_edited && page.edited != WithoutPadding(page.stored))
      edited.emplace_back(number, &page);
  }
  std::ranges::sort(edited);
  for (const auto& [number, page] : edited) {
    const PageKey key(id_, number);
    if (!page->edited.empty()) {
      Pad(page->stored.size(), page->edited);
      transaction_.Put(key.key(), ValueType::kString, page->edited, 0, growth);
    } else {
      transaction_.Delete(key.key());
    }
  }
}

}  // namespace gimbal::collection
