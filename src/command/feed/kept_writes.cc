#include "command/feed/kept_writes.h"

#include <absl/container/inlined_vector.h>

#include <algorithm>
#include <bit>
#include <new>
#include <ranges>

namespace gimbal::feed {
namespace {

// A reply has at most 16 MiB, and may have begun with other writes.
constexpr size_t kKeptWriteBytesMax = size_t{13} << 20;
constexpr int kOffsetBits = 24;
static_assert(kKeptWriteBytesMax < size_t{1} << kOffsetBits);

// Dropping one takes a small share of what is kept.
constexpr size_t kBlocksInTheLimitMin = 16;
constexpr size_t kKeptBlockBytesMin = size_t{4} * 1024;
constexpr size_t kKeptBlockBytesMax = size_t{64} * 1024;
// A reader follows up to this many links to find its place.
constexpr uint32_t kWritesPerIndexEntry = 32;
constexpr size_t kBytesPerIndexEntry = 64;

}  // namespace

KeptWrites::Header* KeptWrites::At(Address address) const {
  const uint64_t block = address >> kOffsetBits;
  if (block < first_block_) return nullptr;
  char* place = blocks_[block - first_block_].bytes.get() + address % (Address{1} << kOffsetBits);
  return std::launder(reinterpret_cast<Header*>(place));
}

KeptWrites::Write KeptWrites::WriteOf(const Header& header) {
  const char* runs = reinterpret_cast<const char*>(&header + 1);
  return {header.version,
          header.alone_in,
          {{runs, header.records_bytes}, {runs + header.records_bytes, header.replaced_bytes}}};
}

size_t KeptWrites::MemoryBytes() const {
  return block_bytes_ + index_.size() * kBytesPerIndexEntry +
         lists_.capacity() * sizeof(*lists_.begin());
}

void KeptWrites::Add(ListId list, const Write& write, absl::FunctionRef<size_t()> limit) {
  List& own = lists_[list];
  // An old copy may catch up after a newer one has begun, or apply what an outcome has told of.
  if (own.through >= write.version) {
    if (Header* last = At(own.last); last != nullptr && last->version == write.version) {
      own.through = last->alone_in.through = std::max(own.through, write.alone_in.through);
    }
    return;
  }
  const auto& [records, replaced] = write.excerpt;
  const size_t unpadded = sizeof(Header) + records.size() + replaced.size();
  const size_t bytes = (unpadded + alignof(Header) - 1) / alignof(Header) * alignof(Header);
  const bool fits = !empty() && blocks_.back().used + bytes <= blocks_.back().size;
  if (!fits && !MakeRoom(bytes, limit())) return;

  Block& block = blocks_.back();
  char* place = block.bytes.get() + block.used;
  new (place) Header{own.last, write.version, write.alone_in, static_cast<uint32_t>(records.size()),
                     static_cast<uint32_t>(replaced.size())};
  records.copy(place + sizeof(Header), records.size());
  replaced.copy(place + sizeof(Header) + records.size(), replaced.size());
  own.last = (first_block_ + blocks_.size() - 1) << kOffsetBits | block.used;
  own.through = write.alone_in.through;
  block.used += bytes;
  if (++own.count % kWritesPerIndexEntry == 0) {
    index_.emplace(block.indexed.emplace_back(list, write.version), own.last);
  }
}

bool KeptWrites::MakeRoom(size_t bytes, size_t limit) {
  if (bytes > std::min(limit, kKeptWriteBytesMax)) return false;
  const size_t usual = std::clamp(std::bit_floor(limit / kBlocksInTheLimitMin), kKeptBlockBytesMin,
                                  kKeptBlockBytesMax);
  // Large writes would leave much of such a block empty.
  Block block{.size = bytes > usual / 4 ? bytes : usual};
  for (const size_t goal = std::max(limit, MemoryBytes());
       !empty() && MemoryBytes() + block.size > goal;) {
    if (Block old = TakeOldestBlock(); old.size == block.size) block.bytes = std::move(old.bytes);
  }
  if (block.bytes == nullptr) block.bytes = std::make_unique_for_overwrite<char[]>(block.size);
  block_bytes_ += block.size;
  blocks_.push_back(std::move(block));
  return true;
}

KeptWrites::Block KeptWrites::TakeOldestBlock() {
  Block block = std::move(blocks_.front());
  blocks_.pop_front();
  ++first_block_;
  block_bytes_ -= block.size;
  for (const IndexKey& key : block.indexed) index_.erase(key);
  return block;
}

void KeptWrites::DropOldestBlock() {
  TakeOldestBlock();
  if (empty()) lists_ = decltype(lists_)();
}

KeptWrites::Header* KeptWrites::SoonAfter(ListId list, Version version) const {
  const auto own = lists_.find(list);
  if (own == lists_.end()) return nullptr;
  const auto indexed = index_.upper_bound(IndexKey{list, version});
  const bool is_own = indexed != index_.end() && indexed->first.first == list;
  return At(is_own ? indexed->second : own->second.last);
}

void KeptWrites::Visit(ListId list, Version position,
                       absl::FunctionRef<bool(const Write&)> visit) const {
  const auto own = lists_.find(list);
  while (own != lists_.end() && own->second.through > position) {
    absl::InlinedVector<const Header*, kWritesPerIndexEntry + 1> latest_first;
    for (const Header* one = SoonAfter(list, position);
         one != nullptr && one->alone_in.through > position; one = At(one->previous)) {
      latest_first.push_back(one);
    }
    if (latest_first.empty()) return;
    for (const Header* one : std::views::reverse(latest_first)) {
      if (!visit(WriteOf(*one))) return;
    }
    position = latest_first.front()->alone_in.through;
  }
}

std::optional<KeptWrites::Write> KeptWrites::LastUpTo(ListId list, Version version) const {
  const Header* one = SoonAfter(list, version);
  while (one != nullptr && one->version > version) one = At(one->previous);
  return one == nullptr ? std::nullopt : std::optional(WriteOf(*one));
}

}  // namespace gimbal::feed
