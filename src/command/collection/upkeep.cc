#include "command/collection/upkeep.h"

#include <string>
#include <vector>

#include "base/marks.h"
#include "command/collection/collection.h"
#include "command/collection/tree.h"

namespace gimbal::collection {
namespace {

// Each makes a slice of some tens of microseconds.
constexpr size_t kPagesPerSlice = 40;
constexpr size_t kFieldsPerSlice = 12;

// Walks the trees depth first. The anchor holds the stack, and is deleted when that is empty.
void DeleteSomePages(const CollectionId& id, std::vector<PageNumber> stack,
                     Transaction& transaction) {
  Pages pages(transaction, id, {});
  for (size_t i = 0; i < kPagesPerSlice && !stack.empty(); ++i) {
    const PageNumber number = stack.back();
    stack.pop_back();
    const PageKey key(id, number);
    if (!transaction.Peek(key.key(), VersionBefore(id))) continue;
    for (const auto& child : Tree::ChildrenOf(pages.Read(number))) stack.push_back(child.page);
    transaction.Delete(key.key());
  }
  const PageKey anchor(id, PageNumber::kAnchor);
  if (stack.empty()) {
    Mark("collection.pages_deleted");
    return transaction.Delete(anchor.key());
  }
  std::string value(1, kDeletingMark);
  for (const PageNumber number : stack) AppendVarint(static_cast<uint64_t>(number), value);
  transaction.Put(anchor.key(), ValueType::kString, value, 0);
}

std::vector<PageNumber> StackIn(std::string_view anchor) {
  std::vector<PageNumber> stack;
  for (TakeBytes(1, anchor); !anchor.empty();) stack.push_back(PageNumber{TakeVarint(anchor)});
  return stack;
}

}  // namespace

void Expire(const Key& key, Transaction& transaction) {
  Collection hash(key, Kind::kHash, transaction);
  hash.Size();
  hash.Save();
}

void Review(const CollectionId& id, Transaction& transaction) {
  const std::optional<Record> anchor =
      transaction.Peek(PageKey(id, PageNumber::kAnchor).key(), VersionBefore(id));
  if (!anchor) return;
  const std::optional<Key> key = HeadKeyIn(anchor->value);
  if (!key) return DeleteSomePages(id, StackIn(anchor->value), transaction);

  const std::optional<Record> head = transaction.Peek(*key, VersionBefore(id));
  if (!head || IdInHead(*head) != id) {
    return DeleteSomePages(
        id, {PageNumber::kRootByOrder, PageNumber::kRootByName, PageNumber::kTimer}, transaction);
  }
  Collection collection(*key, HeadOf(*head)->kind, head, transaction);
  if (collection.PurgeExpired(kFieldsPerSlice) > 0) {
    Mark("collection.fields_purged");
    collection.Save();
  } else {
    collection.SetTimer();
  }
}

}  // namespace gimbal::collection
