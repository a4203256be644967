#pragma once

#include <absl/container/inlined_vector.h>
#include <absl/functional/function_ref.h>

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "command/collection/pages.h"
#include "store/record/encoding.h"

namespace gimbal::collection {

// A B+tree of byte strings in a collection's pages. Each link to a child counts the pairs below it,
// so a pair can be found by its rank as well as by its key.
//
// A page is a byte for its level, which is 0 for a leaf, and then its pairs in order. In a branch
// the value of a pair is a link, and the key is the least that the child may hold. The key of a
// branch's first pair is ignored.
//
// - The root keeps its page number for life. An empty tree has no pages, and no page is empty.
// - A leaf is within kLeafBytesMax unless it has only one pair, so a large value is not rewritten
//   when its neighbour changes. A branch is within kBranchBytesMax unless it has under four links.
// - No content of a page can make a method fail or loop. Once a page is missing, nothing changes.
class Tree {
 public:
  static constexpr size_t kLeafBytesMax = 768;
  static constexpr size_t kBranchBytesMax = 512;
  static constexpr size_t kSizeMax = (size_t{1} << 24) - 1;

  Tree(Pages& pages, PageNumber root, size_t size) : pages_(pages), root_(root), size_(size) {}

  size_t size() const { return size_; }

  // Views last until the tree is next changed.
  std::optional<std::string_view> Find(std::string_view key);
  // How many keys are less than this one.
  size_t CountBelow(std::string_view key);
  // Visits `count` pairs in order, from the one of rank `first`. `visit` must not change the tree.
  void Visit(size_t first, size_t count, absl::FunctionRef<void(const Pair&)> visit);

  // The pair must not be a view of this tree. The caller keeps the size within kSizeMax.
  void Put(const Pair& pair);
  void Erase(std::string_view key);
  // Like Erase() for each key, but it passes over each page once. The keys are in order.
  void EraseAll(std::span<const std::string_view> keys);
  // Fills an empty tree from a run of `count` pairs in order, much faster than Put() would.
  void Build(std::string_view pairs, size_t count);

  struct Child {
    std::string_view least_key;
    PageNumber page;
    size_t count;
  };
  static std::vector<Child> ChildrenOf(std::string_view page);

  // See Context::next_page. Any bytes may be given.
  static std::optional<PageNumber> NextPage(std::string_view stored, std::string& goal);

 private:
  // The place of a pair in a page, or in a leaf the place where it would go.
  struct Step {
    PageNumber page;
    size_t offset = 0;
    size_t bytes = 0;
    // The offset of the pair before it, or 0 if it is the first.
    size_t previous = 0;
  };

  // Sets `path_` and `rank_`. It does nothing if they are already those of this key.
  void Seek(std::string_view key);
  // After a miss of one of its children.
  void ReadAhead(std::string_view branch);
  // Empty if the page is missing, or is not of the level that its parent implies.
  std::string_view ReadChild(PageNumber number, std::string_view parent);
  void VisitPage(PageNumber number, std::string_view page, size_t first, size_t count,
                 absl::FunctionRef<void(const Pair&)> visit);

  void AddToCounts(int64_t change);
  void SplitPath();
  // Writes the pairs of `page` to pages of about `bytes_max`, and returns the links to those. The
  // first link gets `first_key`, and `first_number` if there is one.
  std::string Distribute(std::string_view page, size_t bytes_max, std::string_view first_key,
                         std::optional<PageNumber> first_number);
  void WriteRoot(std::string page);
  void ShrinkPath();
  void ShrinkRoot();
  // Returns how many pairs it erased below this page, which it frees if none is left.
  size_t EraseBelow(PageNumber number, std::string_view page,
                    std::span<const std::string_view> keys);
  void JoinSmallChildren(PageNumber branch, std::span<const PageNumber> small);
  // Joins the children of the link at `offset` and of the next link, if they fit in one page.
  bool Join(PageNumber parent, size_t offset);

  Pages& pages_;
  const PageNumber root_;
  size_t size_;

  // From the root to the leaf. It is empty if a page was missing, or if the tree is empty.
  absl::InlinedVector<Step, 6> path_;
  size_t rank_ = 0;
  // The key that `path_` leads to, until the tree changes.
  std::string sought_;
  bool path_is_current_ = false;
};

}  // namespace gimbal::collection
