#include "command/collection/tree.h"

#include <algorithm>
#include <cstring>
#include <span>
#include <utility>

namespace gimbal::collection {
namespace {

// To search one page, or to move its pairs up for a new one.
constexpr Duration kWorkPerSearchedPage = 70ns;
constexpr Duration kWorkPerVisitedPair = 15ns;

// The byte for the level comes first.
constexpr size_t kFirstPairAt = 1;

// A goal is one of these, and then the start of a key, or a rank below the page.
constexpr char kGoalIsAKey = 'k';
constexpr char kGoalIsARank = 'r';
// A key that is cut short may lead astray, which only costs another pull.
constexpr size_t kGoalBytesMax = 128;

std::string GoalOf(std::string_view key) {
  return kGoalIsAKey + std::string(key.substr(0, kGoalBytesMax));
}

std::string GoalOf(size_t rank) {
  std::string goal(1, kGoalIsARank);
  AppendFixed(static_cast<uint32_t>(rank), goal);
  return goal;
}

struct Link {
  static constexpr int kCountBits = 24;

  PageNumber child;
  size_t count;

  static Link Of(std::string_view value) {
    uint64_t word = 0;
    if (value.size() == sizeof word) std::memcpy(&word, value.data(), sizeof word);
    return {PageNumber{word >> kCountBits}, word & Tree::kSizeMax};
  }

  void AppendTo(std::string_view key, std::string& out) const {
    const uint64_t word = static_cast<uint64_t>(child) << kCountBits | (count & Tree::kSizeMax);
    AppendPair({key, {reinterpret_cast<const char*>(&word), sizeof word}}, out);
  }
};

bool IsLeaf(std::string_view page) { return page.front() == 0; }

size_t BytesMaxOf(std::string_view page) {
  return IsLeaf(page) ? Tree::kLeafBytesMax : Tree::kBranchBytesMax;
}

Pair PairAt(size_t offset, std::string_view page) {
  page.remove_prefix(offset);
  return TakePair(page);
}

bool HasPairs(size_t count, std::string_view pairs) {
  for (; count > 0 && !pairs.empty(); --count) TakePair(pairs);
  return count == 0;
}

// A branch is cut only into parts of two links or more, or long keys could make the tree a chain.
size_t PairsMinOf(std::string_view page) { return IsLeaf(page) ? 1 : 2; }

bool NeedsSplit(std::string_view page) {
  return page.size() > BytesMaxOf(page) &&
         HasPairs(2 * PairsMinOf(page), page.substr(kFirstPairAt));
}

// Most comparisons are decided by the first bytes, and a call to memcmp would cost more than those.
int Compare(std::string_view a, std::string_view b) {
  constexpr size_t kInlineBytes = 8;
  const size_t quick = std::min({a.size(), b.size(), kInlineBytes});
  for (size_t i = 0; i < quick; ++i) {
    if (a[i] != b[i]) return static_cast<uint8_t>(a[i]) - static_cast<uint8_t>(b[i]);
  }
  return a.compare(b);
}

// The shortest key that is above `left` and not above `right`.
std::string_view KeyBetween(std::string_view left, std::string_view right) {
  return right.substr(0, std::ranges::mismatch(left, right).in2 - right.begin() + 1);
}

}  // namespace

std::vector<Tree::Child> Tree::ChildrenOf(std::string_view page) {
  std::vector<Child> children;
  if (page.empty() || IsLeaf(page)) return children;
  for (page.remove_prefix(kFirstPairAt); !page.empty();) {
    const Pair pair = TakePair(page);
    const Link link = Link::Of(pair.value);
    children.push_back({pair.key, link.child, link.count});
  }
  return children;
}

std::optional<PageNumber> Tree::NextPage(std::string_view stored, std::string& goal) {
  const std::vector<Child> children = ChildrenOf(Pages::WithoutPadding(stored));
  if (children.empty() || goal.empty()) return std::nullopt;
  std::string_view sought = std::string_view(goal).substr(1);
  size_t at = 0;
  if (goal.front() == kGoalIsAKey) {
    while (at + 1 < children.size() && children[at + 1].least_key <= sought) ++at;
  } else {
    size_t rank = TakeFixed<uint32_t>(sought);
    for (; at + 1 < children.size() && rank >= children[at].count; ++at) rank -= children[at].count;
    goal = GoalOf(rank);
  }
  return children[at].page;
}

void Tree::ReadAhead(std::string_view branch) {
  if (!pages_.ReadsAhead()) return;
  for (const Child& child : ChildrenOf(branch)) pages_.Has(child.page);
}

std::string_view Tree::ReadChild(PageNumber number, std::string_view parent) {
  const std::string_view page = pages_.Read(number);
  if (!page.empty() && static_cast<uint8_t>(page[0]) + 1 == static_cast<uint8_t>(parent[0])) {
    return page;
  }
  pages_.NoteMissing();
  ReadAhead(parent);
  return {};
}

void Tree::Seek(std::string_view key) {
  if (path_is_current_ && key == sought_) return;
  path_is_current_ = true;
  sought_ = key;
  path_.clear();
  rank_ = 0;
  PageNumber number = root_;
  for (std::string_view page = size_ == 0 ? "" : pages_.Read(root_); !page.empty();) {
    pages_.meter().Charge(kWorkPerSearchedPage + std::ssize(key) / 4 * 1ns);
    Step& step = path_.emplace_back(Step{number, kFirstPairAt});
    std::string_view rest = page.substr(kFirstPairAt);
    if (IsLeaf(page)) {
      for (; !rest.empty(); ++rank_, step.offset = page.size() - rest.size()) {
        const int order = Compare(TakePair(rest).key, key);
        if (order == 0) step.bytes = page.size() - rest.size() - step.offset;
        if (order >= 0) break;
      }
      return;
    }
    Link link = Link::Of(TakePair(rest).value);
    size_t end = page.size() - rest.size();
    while (!rest.empty()) {
      const Pair next = TakePair(rest);
      if (Compare(next.key, key) > 0) break;
      rank_ += std::exchange(link, Link::Of(next.value)).count;
      step.previous = std::exchange(step.offset, std::exchange(end, page.size() - rest.size()));
    }
    step.bytes = end - step.offset;
    number = link.child;
    page = ReadChild(number, page);
  }
  if (size_ > 0) pages_.NoteGoal(number, GoalOf(key));
  path_.clear();
}

std::optional<std::string_view> Tree::Find(std::string_view key) {
  Seek(key);
  if (path_.empty() || path_.back().bytes == 0) return std::nullopt;
  return PairAt(path_.back().offset, pages_.Read(path_.back().page)).value;
}

size_t Tree::CountBelow(std::string_view key) {
  Seek(key);
  return std::min(rank_, size_);
}

void Tree::Visit(size_t first, size_t count, absl::FunctionRef<void(const Pair&)> visit) {
  if (count > 0 && first < size_) VisitPage(root_, pages_.Read(root_), first, count, visit);
}

void Tree::VisitPage(PageNumber number, std::string_view page, size_t first, size_t count,
                     absl::FunctionRef<void(const Pair&)> visit) {
  if (page.empty()) return pages_.NoteGoal(number, GoalOf(first));
  pages_.meter().Charge(kWorkPerSearchedPage);
  for (std::string_view rest = page.substr(kFirstPairAt); count > 0 && !rest.empty();) {
    const Pair pair = TakePair(rest);
    const size_t below = IsLeaf(page) ? 1 : Link::Of(pair.value).count;
    if (first >= below) {
      first -= below;
      continue;
    }
    const size_t taken = std::min(count, below - first);
    if (IsLeaf(page)) {
      pages_.meter().Charge(kWorkPerVisitedPair);
      visit(pair);
    } else {
      const PageNumber child = Link::Of(pair.value).child;
      VisitPage(child, ReadChild(child, page), first, taken, visit);
    }
    first = 0;
    count -= taken;
  }
  if (count > 0) pages_.NoteMissing();
}

void Tree::Put(const Pair& pair) {
  std::string encoded;
  AppendPair(pair, encoded);
  if (size_ == 0) return Build(encoded, 1);
  Seek(pair.key);
  if (pages_.any_missing()) return;
  path_is_current_ = false;
  pages_.meter().Charge(kWorkPerSearchedPage);
  const Step& leaf = path_.back();
  pages_.Edit(leaf.page).replace(leaf.offset, leaf.bytes, encoded);
  if (leaf.bytes == 0) AddToCounts(+1);
  SplitPath();
}

void Tree::Erase(std::string_view key) {
  if (!Find(key) || pages_.any_missing()) return;
  path_is_current_ = false;
  pages_.meter().Charge(kWorkPerSearchedPage);
  const Step& leaf = path_.back();
  pages_.Edit(leaf.page).erase(leaf.offset, leaf.bytes);
  AddToCounts(-1);
  ShrinkPath();
}

// The count is in the low bits of the link, which ends its pair.
void Tree::AddToCounts(int64_t change) {
  size_ += change;
  for (const Step& step : std::span(path_).first(path_.size() - 1)) {
    uint64_t word = 0;
    if (step.bytes < sizeof word) return pages_.NoteMissing();
    char* link = pages_.Edit(step.page).data() + step.offset + step.bytes - sizeof word;
    std::memcpy(&word, link, sizeof word);
    word += change;
    std::memcpy(link, &word, sizeof word);
  }
}

void Tree::Build(std::string_view pairs, size_t count) {
  if (count == 0) return;
  path_is_current_ = false;
  size_ = count;
  std::string leaf(kFirstPairAt, 0);
  leaf += pairs;
  WriteRoot(std::move(leaf));
}

// Pages are filled to two thirds. That leaves room for new pairs, and a page that has just
// overflowed is cut in two.
void Tree::WriteRoot(std::string page) {
  while (NeedsSplit(page)) {
    const std::string links = Distribute(page, BytesMaxOf(page) * 2 / 3, {}, std::nullopt);
    page = static_cast<char>(page[0] + 1) + links;
  }
  pages_.Write(root_, std::move(page));
}

void Tree::SplitPath() {
  for (size_t depth = path_.size(); depth-- > 0;) {
    const PageNumber number = path_[depth].page;
    if (!NeedsSplit(pages_.Read(number))) return;
    std::string page = std::move(pages_.Edit(number));
    if (depth == 0) return WriteRoot(std::move(page));
    const Step& parent = path_[depth - 1];
    const std::string_view key = PairAt(parent.offset, pages_.Read(parent.page)).key;
    const std::string links = Distribute(page, BytesMaxOf(page) * 2 / 3, key, number);
    pages_.Edit(parent.page).replace(parent.offset, parent.bytes, links);
  }
}

std::string Tree::Distribute(std::string_view page, size_t bytes_max, std::string_view first_key,
                             std::optional<PageNumber> first_number) {
  pages_.meter().ChargeRead(page.size());
  const size_t pairs_min = PairsMinOf(page);
  std::string links;
  std::string_view key = first_key;
  for (std::string_view rest = page.substr(kFirstPairAt); !rest.empty();) {
    const std::string_view start = rest;
    Link link{first_number ? *std::exchange(first_number, std::nullopt) : pages_.Allocate(), 0};
    std::string_view last_key;
    for (size_t pairs = 0; !rest.empty(); ++pairs) {
      std::string_view after = rest;
      const Pair pair = TakePair(after);
      const bool fits = start.size() - after.size() <= bytes_max;
      if (!fits && pairs >= pairs_min && HasPairs(pairs_min, rest)) break;
      link.count += IsLeaf(page) ? 1 : Link::Of(pair.value).count;
      last_key = pair.key;
      rest = after;
    }
    std::string part(1, page[0]);
    pages_.Write(link.child, std::move(part.append(start.substr(0, start.size() - rest.size()))));
    link.AppendTo(key, links);
    key = PairAt(0, rest).key;
    if (IsLeaf(page)) key = KeyBetween(last_key, key);
  }
  return links;
}

void Tree::ShrinkPath() {
  for (size_t depth = path_.size() - 1; depth > 0; --depth) {
    const std::string_view page = pages_.Read(path_[depth].page);
    const Step& parent = path_[depth - 1];
    if (page.size() == kFirstPairAt) {
      pages_.Free(path_[depth].page);
      pages_.Edit(parent.page).erase(parent.offset, parent.bytes);
    } else if (page.size() >= BytesMaxOf(page) / 4 ||
               !Join(parent.page, parent.previous != 0 ? parent.previous : parent.offset)) {
      return;
    }
  }
  ShrinkRoot();
}

void Tree::EraseAll(std::span<const std::string_view> keys) {
  if (size_ == 0 || keys.empty()) return;
  path_is_current_ = false;
  size_ -= std::min(size_, EraseBelow(root_, pages_.Read(root_), keys));
  if (!pages_.any_missing()) ShrinkRoot();
}

size_t Tree::EraseBelow(PageNumber number, std::string_view page,
                        std::span<const std::string_view> keys) {
  if (page.empty()) return 0;
  pages_.meter().Charge(kWorkPerSearchedPage);
  pages_.meter().ChargeRead(page.size());
  std::string kept(1, page[0]);
  size_t erased = 0;
  std::vector<PageNumber> small;
  for (std::string_view rest = page.substr(kFirstPairAt); !rest.empty();) {
    const Pair pair = TakePair(rest);
    if (IsLeaf(page)) {
      while (!keys.empty() && keys.front() < pair.key) keys = keys.subspan(1);
      const bool goes = !keys.empty() && keys.front() == pair.key;
      erased += goes ? 1 : 0;
      if (!goes) AppendPair(pair, kept);
      continue;
    }
    const auto end =
        rest.empty() ? keys.end() : std::ranges::lower_bound(keys, PairAt(0, rest).key);
    Link link = Link::Of(pair.value);
    if (end != keys.begin()) {
      const size_t below = EraseBelow(link.child, ReadChild(link.child, page), {keys.begin(), end});
      erased += below;
      link.count -= below;
      const std::string_view child = link.count == 0 ? "" : pages_.Read(link.child);
      if (!child.empty() && child.size() < BytesMaxOf(child) / 4) small.push_back(link.child);
    }
    keys = {end, keys.end()};
    if (link.count > 0) link.AppendTo(pair.key, kept);
  }
  if (erased == 0 || pages_.any_missing()) return 0;
  if (kept.size() == kFirstPairAt) kept.clear();
  pages_.Write(number, std::move(kept));
  JoinSmallChildren(number, small);
  return erased;
}

// Each is joined to the child before it, which may have grown in the same way, or else to the next.
void Tree::JoinSmallChildren(PageNumber branch, std::span<const PageNumber> small) {
  for (const PageNumber child : small) {
    const std::string_view page = pages_.Read(branch);
    size_t previous = 0;
    for (std::string_view rest = page.substr(kFirstPairAt); !rest.empty();) {
      const size_t offset = page.size() - rest.size();
      if (Link::Of(TakePair(rest).value).child == child) {
        Join(branch, previous != 0 ? previous : offset);
        break;
      }
      previous = offset;
    }
  }
}

void Tree::ShrinkRoot() {
  if (size_ == 0) return pages_.Free(root_);
  // A root with one child takes that child's place.
  for (std::string_view root = pages_.Read(root_);
       !root.empty() && !IsLeaf(root) && !HasPairs(2, root.substr(kFirstPairAt));
       root = pages_.Read(root_)) {
    const PageNumber child = Link::Of(PairAt(kFirstPairAt, root).value).child;
    pages_.Write(root_, std::string(ReadChild(child, root)));
    pages_.Free(child);
  }
}

bool Tree::Join(PageNumber parent, size_t offset) {
  const std::string_view branch = pages_.Read(parent);
  std::string_view rest = branch.substr(offset);
  const Pair left_pair = TakePair(rest);
  if (rest.empty()) return false;
  const Pair right_pair = TakePair(rest);
  const Link left = Link::Of(left_pair.value);
  const Link right = Link::Of(right_pair.value);
  // The command goes on, and so finds the neighbours that its other joins need.
  if (!pages_.Has(left.child) || !pages_.Has(right.child)) {
    ReadAhead(branch);
    return false;
  }
  const std::string_view left_page = ReadChild(left.child, branch);
  std::string_view right_page = ReadChild(right.child, branch);
  if (pages_.any_missing()) return false;
  const size_t key_bytes = IsLeaf(left_page) ? 0 : right_pair.key.size();
  // The joined page must not be about to split again.
  if (left_page.size() + right_page.size() + key_bytes > BytesMaxOf(left_page) * 7 / 8)
    return false;

  std::string joined(left_page);
  right_page.remove_prefix(kFirstPairAt);
  if (!IsLeaf(left_page)) AppendPair({right_pair.key, TakePair(right_page).value}, joined);
  joined += right_page;
  std::string link;
  Link{left.child, left.count + right.count}.AppendTo(left_pair.key, link);
  pages_.Write(left.child, std::move(joined));
  pages_.Free(right.child);
  pages_.Edit(parent).replace(offset, branch.size() - rest.size() - offset, link);
  return true;
}

}  // namespace gimbal::collection
