#include "command/collection/patchwork.h"

#include <algorithm>
#include <iterator>
#include <utility>

#include "base/marks.h"
#include "command/collection/bitmap.h"
#include "command/collection/paged_elements.h"
#include "command/collection/tree.h"

namespace gimbal::collection {
namespace {

// A note is a byte for the kind, and then pairs. A pair's key begins a span, and its value has one
// of these marks and a number: the span's version, or a hole's count, which its end follows.
constexpr char kVersionMark = 'v';
constexpr char kHoleMark = 'h';
constexpr size_t kNoteBytes = 32 * 1024;

bool IsNote(const Record& record) {
  return record.key.space == KeySpace::kPage && !record.value.empty();
}

std::string KeyByName(Layout layout, std::string_view name) {
  std::string key;
  AppendFixed(NameHashOf(layout, name), key);
  return key.append(name);
}

std::string KeyJustAfter(std::string_view key) { return std::string(key) + '\0'; }

}  // namespace

// Finds the spans that one copy shows. A page's parent gives its bounds; without that, only its own
// first and last keys do.
class Patchwork::Walk {
 public:
  Walk(Layout layout, PagesOfACopy pages, Version version)
      : layout_(layout), unseen_(std::move(pages)), version_(version) {
    for (auto& [number, page] : unseen_) page = Pages::WithoutPadding(page);
  }

  Layer Run() {
    if (Descend(PageNumber::kRootByName, {}) && layer_.holes.empty()) unseen_.clear();
    for (const auto& [number, page] : unseen_) {
      if (const std::optional<Span> span = TakeLeaf(number, page)) layer_.Cover(*span, version_);
    }
    if (layout_ == Layout::kScore) {
      for (const auto& [number, page] : unseen_) TakeMembersByOrder(page);
    }
    return std::move(layer_);
  }

 private:
  // Returns whether the copy has the page.
  bool Descend(PageNumber number, const Span& span) {
    const auto found = unseen_.extract(number);
    if (found.empty() || found.mapped().empty()) return false;
    if (TakeLeaf(number, found.mapped())) layer_.Cover(span, version_);
    layer_.places.emplace(number, span.from);
    const std::vector<Tree::Child> children = Tree::ChildrenOf(found.mapped());
    for (size_t i = 0; i < children.size(); ++i) {
      const Span below{i == 0 ? span.from : std::string(children[i].least_key),
                       i + 1 == children.size() ? span.to : std::string(children[i + 1].least_key)};
      if (!Descend(children[i].page, below)) layer_.holes.push_back({below, children[i].count});
    }
    return true;
  }

  // Nothing unless it is a leaf of the tree by name. A key of the tree by order begins with no hash
  // of its rest, but by a chance of one in 2^32.
  std::optional<Span> TakeLeaf(PageNumber number, std::string_view page) {
    if (!TakeBytes(1, page).starts_with('\0')) return std::nullopt;
    std::optional<Span> span;
    while (!page.empty()) {
      const auto [key, payload] = TakePair(page);
      std::string_view name = key;
      const auto hash = TakeFixed<NameHash>(name);
      if (key.size() < sizeof hash || hash != NameHashOf(layout_, name)) break;
      layer_.elements.emplace(key, Payload{std::string(payload), number});
      if (!span) span = {.from = std::string(key)};
      span->to = KeyJustAfter(key);
    }
    if (span) layer_.places.emplace(number, span->from);
    return span;
  }

  // A leaf of a sorted set's tree by order has whole members too, and only its pairs have no value.
  // It shows nothing of other names, so each member is a span by itself. Its page's number is not
  // kept, since that page is also freed when scores change.
  void TakeMembersByOrder(std::string_view page) {
    if (!TakeBytes(1, page).starts_with('\0')) return;
    while (!page.empty()) {
      auto [name, value] = TakePair(page);
      if (!value.empty() || name.size() < sizeof(Element::order)) return;
      const auto order = TakeFixed<uint64_t>(name);
      const Element member{name, {}, order};
      const std::string key = KeyByName(layout_, name);
      if (layer_.VersionAt(key) != Version{}) continue;
      AppendPayload(layout_, member, layer_.elements[key].bytes);
      layer_.Cover({key, KeyJustAfter(key)}, version_);
    }
  }

  const Layout layout_;
  PagesOfACopy unseen_;
  const Version version_;
  Layer layer_;
};

Version Patchwork::Layer::VersionAt(std::string_view key) const {
  return std::prev(versions.upper_bound(key))->second;
}

void Patchwork::Layer::Cover(const Span& span, Version version) {
  if (!span.to.empty() && span.to <= span.from) return;
  const auto end =
      span.to.empty() ? versions.end() : versions.emplace(span.to, VersionAt(span.to)).first;
  versions.erase(versions.lower_bound(span.from), end);
  versions[span.from] = version;
}

void Patchwork::AddCopy(const PagesOfACopy& pages, Version version) {
  for (const auto& [number, page] : pages) {
    if (page.empty() && version >= version_) freed_.insert(number);
  }
  Add(Walk(layout(), pages, version).Run(), version);
}

void Patchwork::NoteNamedAt(Version version) {
  for (auto& [from, known] : all_.versions) {
    if (known != Version{}) known = std::max(known, version);
  }
}

void Patchwork::AddSaved(std::span<const Record> records) {
  const Version version = records.front().version;
  Layer layer;
  layer.Cover({}, version);
  const auto add = [&](const Element& element) {
    Payload payload;
    AppendPayload(layout(), element, payload.bytes);
    layer.elements.emplace(KeyByName(layout(), element.name), std::move(payload));
  };
  for (const Record& record : records) {
    if (IsNote(record)) {
      if (static_cast<Kind>(record.value.front()) != kind_) return;
      ReadNote(record.value.substr(1), layer);
    } else if (const std::optional<Head> head = HeadOf(record)) {
      if (head->kind != kind_ || head->paging) return;
      for (std::string_view rest = head->elements; !rest.empty();) {
        add(TakeElement(head->layout(), rest));
      }
    } else {
      if (kind_ != Kind::kChunks) return;
      VisitChunksOf(record.value, add);
    }
  }
  Add(std::move(layer), version);
}

void Patchwork::Add(Layer layer, Version version) {
  const auto is_newer = [&](std::string_view key) {
    return layer.VersionAt(key) > all_.VersionAt(key);
  };
  if (!Planted("salvage.revives_deleted_elements")) {
    std::erase_if(all_.elements, [&](const auto& element) { return is_newer(element.first); });
    std::erase_if(layer.elements, [&](const auto& element) { return !is_newer(element.first); });
  }
  all_.elements.merge(layer.elements);
  all_.places.merge(layer.places);
  for (const auto& [from, unused] : layer.versions) {
    all_.versions.emplace(from, all_.VersionAt(from));
  }
  for (auto& [from, newest] : all_.versions) newest = std::max(newest, layer.VersionAt(from));
  if (version >= version_) std::ranges::move(layer.holes, std::back_inserter(all_.holes));
}

// A leaf that is emptied is freed, and its span falls to a neighbour that the copy may lack. An
// older source then brings the deleted elements back, but the hole's count gives them away.
void Patchwork::DropWhatCannotFitIn(const Hole& hole, bool is_an_end) {
  const auto& [from, to] = hole.span;
  size_t count = 0;
  std::vector<std::string> deleted;
  for (auto at = all_.elements.lower_bound(from);
       at != all_.elements.end() && (to.empty() || at->first < to); ++at, ++count) {
    const bool may_be_deleted = is_an_end || freed_.contains(at->second.leaf);
    if (may_be_deleted && all_.VersionAt(at->first) < version_) deleted.push_back(at->first);
  }
  const size_t excess = count - std::min(count, hole.count);
  if (is_an_end && to.empty()) std::ranges::reverse(deleted);
  if (deleted.size() > excess) deleted.resize(is_an_end ? excess : 0);
  for (const std::string& key : deleted) {
    all_.elements.erase(key);
    all_.Cover({key, KeyJustAfter(key)}, version_);
  }
}

// If not, its excess is due to writes that the copy never saw, which may have removed any element.
bool Patchwork::MayHaveLostALeaf(const Hole& hole) const {
  return std::ranges::any_of(freed_, [&](PageNumber page) {
    const auto place = all_.places.find(page);
    return place == all_.places.end() || (place->second >= hole.span.from &&
                                          (hole.span.to.empty() || place->second < hole.span.to));
  });
}

void Patchwork::DropWhatWasPopped() {
  for (const Hole& hole : all_.holes) {
    DropWhatCannotFitIn(hole,
                        kind_ == Kind::kList && hole.span.from.empty() != hole.span.to.empty());
  }
}

bool Patchwork::IsWhole() const {
  return std::ranges::none_of(all_.versions,
                              [](const auto& one) { return one.second == Version{}; });
}

void Patchwork::Write(const Key& key, PartWriter::Output output) {
  std::erase_if(all_.holes, [&](const Hole& hole) { return !MayHaveLostALeaf(hole); });
  for (const Hole& hole : all_.holes) DropWhatCannotFitIn(hole, /*is_an_end=*/false);
  if (std::ranges::any_of(all_.versions, [&](const auto& one) { return one.second < version_; })) {
    WriteNotes(key, output);
  }
  if (all_.elements.empty()) return;
  PartWriter parts(key, kind_, version_, deadline_, output);
  for (const auto& [name, payload] : all_.elements) {
    parts.Add(ElementOf(layout(), std::string_view(name).substr(sizeof(NameHash)), payload.bytes));
  }
  parts.Finish();
}

void Patchwork::WriteNotes(const Key& key, PartWriter::Output output) const {
  std::string note(1, static_cast<char>(kind_));
  const auto flush = [&] {
    output({{key.bytes, KeySpace::kPage}, note, version_, ValueType::kString, deadline_});
    note.resize(1);
  };
  const auto add = [&](char mark, const Span& span, uint64_t number) {
    if (note.size() >= kNoteBytes) flush();
    std::string value(1, mark);
    AppendVarint(number, value);
    AppendPair({span.from, value + span.to}, note);
  };
  std::optional<Version> last;
  for (const auto& [from, version] : all_.versions) {
    if (std::exchange(last, version) == version) continue;
    add(kVersionMark, {.from = from}, static_cast<uint64_t>(version));
  }
  for (const Hole& hole : all_.holes) add(kHoleMark, hole.span, hole.count);
  flush();
}

void Patchwork::ReadNote(std::string_view note, Layer& layer) {
  while (!note.empty()) {
    auto [from, value] = TakePair(note);
    const bool is_hole = TakeBytes(1, value).starts_with(kHoleMark);
    const uint64_t number = TakeVarint(value);
    if (is_hole) {
      layer.holes.push_back({{std::string(from), std::string(value)}, number});
    } else {
      layer.versions[std::string(from)] = Version{number};
    }
  }
}

bool JoinSaved(std::span<const std::vector<Record>> saved, PartWriter::Output output,
               const TaggedRecords& tagged) {
  const std::vector<Record>& newest = *std::ranges::max_element(
      saved, {}, [](const std::vector<Record>& records) { return records.front().version; });
  const Record& first = newest.front();
  const auto load = [&](const Record& record) {
    if (!IsNote(record) && !TagIn(record)) output(record);
  };
  if (!IsNote(first)) {
    std::ranges::for_each(newest, load);
    return true;
  }
  Patchwork whole(static_cast<Kind>(first.value.front()), first.version, first.expires_at);
  const std::optional<Tag> tag = TagIn(newest.back());
  std::set<const Record*> added;
  const auto add = [&](std::span<const Record> records) {
    if (added.insert(records.data()).second) whole.AddSaved(records);
  };
  add(newest);
  if (tag) {
    for (auto [at, end] = tagged.equal_range(tag->collection); at != end; ++at) add(at->second);
    whole.NoteNamedAt(tag->named_at);
  }
  std::ranges::for_each(saved, add);
  whole.DropWhatWasPopped();
  whole.Write({first.key.bytes}, load);
  return whole.IsWhole();
}

}  // namespace gimbal::collection
