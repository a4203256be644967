#include "command/feed/excerpt.h"

#include <map>
#include <set>

#include "base/marks.h"
#include "command/collection/head.h"
#include "command/collection/leaves.h"
#include "command/collection/pages.h"
#include "command/confinement.h"

namespace gimbal::feed {
namespace {

using collection::IdOfTreePage;
using Paging = collection::Head::Paging;

void AppendIfLeaf(Record page, std::string& out) {
  if (!collection::IsLeaf(page)) return;
  page.value = collection::Pages::WithoutPadding(page.value);
  AppendRecord(page, out);
}

bool HadPage(const Paging& paging, PageNumber number) {
  return number == PageNumber::kRootByOrder ? paging.ordered > 0 : number < paging.next_free;
}

// `large` has the collections whose heads the entry writes.
bool AddLeaves(const Entry& entry, const std::set<CollectionId>& large, RecordFinder find,
               std::string& records, std::string& replaced) {
  // A member that is filling may have pulled the outcome of this write, or of a later one.
  const auto find_earlier = [&](const Key& key) -> std::optional<Record> {
    const std::optional<Record> found = find(key);
    if (!found || found->IsTombstone()) return std::nullopt;
    return found->version < entry.version ? found : std::nullopt;
  };
  std::map<CollectionId, Paging> earlier;
  for (std::string_view run = entry.records; const auto record = TakeRecord(run);) {
    if (record->key.space != KeySpace::kUser) continue;
    const std::optional<Record> head = find_earlier(record->key);
    if (const auto id = head ? IdInHead(*head) : std::nullopt; id && large.contains(*id)) {
      earlier[*id] = *collection::HeadOf(*head)->paging;
      AppendRecord(*head, replaced);
    }
  }
  for (const CollectionId& id : large) {
    if (Next(collection::VersionBefore(id)) != entry.version && !earlier.contains(id)) return false;
  }
  for (std::string_view run = entry.records; const auto record = TakeRecord(run);) {
    const std::optional<CollectionId> id = IdOfTreePage(record->key);
    if (!id || !large.contains(*id)) continue;
    AppendIfLeaf(*record, records);
    const auto paging = earlier.find(*id);
    if (paging == earlier.end() || !HadPage(paging->second, PageKey::NumberIn(record->key)))
      continue;
    const std::optional<Record> page = find_earlier(record->key);
    if (!page && !Planted("feed.takes_a_missing_page_for_empty")) return false;
    if (page) AppendIfLeaf(*page, replaced);
  }
  return true;
}

}  // namespace

std::optional<Excerpt> ExcerptOf(const Entry& entry, RecordFinder find, std::string& buffer) {
  buffer.clear();
  std::set<CollectionId> large;
  std::string_view run = entry.records;
  for (const char* begin = run.data(); const auto record = TakeRecord(run); begin = run.data()) {
    if (record->key.space != KeySpace::kUser) continue;
    buffer.append(begin, run.data() - begin);
    if (const std::optional<CollectionId> id = IdInHead(*record)) large.insert(*id);
  }
  if (large.empty()) return Excerpt{buffer};
  std::string replaced;
  if (!AddLeaves(entry, large, find, buffer, replaced)) return std::nullopt;
  const size_t replaced_at = buffer.size();
  const std::string_view both = buffer += replaced;
  return Excerpt{both.substr(0, replaced_at), both.substr(replaced_at)};
}

std::string NarrowTo(const User& user, std::string_view run, WorkMeter& meter) {
  std::string own;
  std::set<CollectionId> large;
  while (const std::optional<Record> record = TakeRecord(run)) {
    if (const std::optional<CollectionId> id = IdOfTreePage(record->key)) {
      if (large.contains(*id)) AppendRecord(*record, own);
    } else if (MayUseKey(user, record->key.bytes, meter)) {
      if (const std::optional<CollectionId> own_id = IdInHead(*record)) large.insert(*own_id);
      AppendRecord(*record, own);
    }
  }
  return own;
}

void AppendSnapshotStep(std::string_view step, Version version, const User* user, RecordFinder find,
                        WorkMeter& meter, std::string& out) {
  const auto may_see = [&](const CollectionId& id) {
    if (user == nullptr) return true;
    const std::optional<Record> anchor = find(PageKey(id, PageNumber::kAnchor).key());
    if (!anchor || anchor->version > version) return false;
    const std::optional<Key> key = collection::HeadKeyIn(anchor->value);
    return key && key->space == KeySpace::kUser && MayUseKey(*user, key->bytes, meter);
  };
  while (const std::optional<Record> record = TakeRecord(step)) {
    if (record->key.space == KeySpace::kUser) {
      if (user == nullptr || MayUseKey(*user, record->key.bytes, meter)) AppendRecord(*record, out);
    } else if (const auto id = IdOfTreePage(record->key); id && may_see(*id)) {
      AppendIfLeaf(*record, out);
    }
  }
}

}  // namespace gimbal::feed
