#include "node/server/kept_memory.h"

#define XXH_INLINE_ALL
// None of the pages is in the cache.
#define XXH_PREFETCH_DIST 4096
#include <xxhash.h>

#include <absl/strings/escaping.h>
#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>

#include <algorithm>
#include <atomic>
#include <thread>

#include "base/bytes.h"
#include "disk/checked_frame.h"
#include "io/system_clock.h"
#include "node/server/cpus.h"
#include "store/memory/memory_pool.h"
#include "wire/codec.h"

namespace gimbal {
namespace {

// Part of the format.
constexpr size_t kSummedAtOnce = 16 * kMiB;
// More would only wait for the memory's bandwidth.
constexpr size_t kSummingThreadsMax = 32;

// These two change by the rules of wire/format.h. Most fields are KeptPages'.
struct Label {
  MemoryOwner owner;
  uint16_t shard = 0;
  uint64_t top = 0;
  uint64_t huge_until = 0;
  uint64_t notes_at = 0;
  uint64_t notes_bytes = 0;
  uint64_t checksum = 0;
  GIMBAL_FIELDS(owner, shard, top, huge_until, notes_at, notes_bytes, checksum)

  bool Valid() const { return notes_at <= top && notes_bytes <= top - notes_at; }
};

struct Terms {
  MemoryOwner owner;
  uint64_t budget_needed = 0;
  GIMBAL_FIELDS(owner, budget_needed)
};

template <typename T>
std::string Framed(const T& value) {
  std::string payload;
  Encode(value, payload);
  return FrameHead(FileKind::kMemory, payload) + payload;
}

template <typename T>
std::optional<T> Unframed(std::string_view bytes) {
  CheckedFrame frame = CheckFrame(FileKind::kMemory, bytes);
  T value;
  if (frame.verdict != CheckedFrame::Verdict::kSound || !Decode(frame.payload, value)) return {};
  return value;
}

std::string NameOfStore(size_t shard) { return fmt::format("store-{}", shard); }

size_t BytesIn(const KeptMemory& memory) {
  size_t bytes = 0;
  for (const KeptPages& kept : memory) bytes += kept.top;
  return bytes;
}

std::vector<std::atomic<uint64_t>> ChecksumsOf(const KeptMemory& memory) {
  std::vector<std::pair<size_t, size_t>> pieces;
  for (size_t shard = 0; shard < memory.size(); ++shard) {
    for (size_t at = 0; at < memory[shard].top; at += kSummedAtOnce) pieces.emplace_back(shard, at);
  }
  std::vector<std::atomic<uint64_t>> sums(memory.size());
  std::atomic<size_t> next = 0;
  const auto sum_some = [&] {
    for (size_t i = next++; i < pieces.size(); i = next++) {
      const auto [shard, at] = pieces[i];
      const KeptPages& kept = memory[shard];
      sums[shard] +=
          XXH3_64bits_withSeed(kept.pages->Base() + at, std::min(kSummedAtOnce, kept.top - at), at);
    }
  };
  std::vector<std::jthread> threads(std::min({CountCores(), kSummingThreadsMax, pieces.size()}));
  for (std::jthread& thread : threads) thread = std::jthread(sum_some);
  threads.clear();
  return sums;
}

// Returns what is wrong, if anything. `checksum` is still to be compared.
std::string Open(Descriptor file, const Label& wanted, uint64_t budget, KeptPages& kept,
                 uint64_t& checksum) {
  struct stat status {};
  if (fstat(file.get(), &status) != 0 || status.st_uid != geteuid()) return "is another user's";
  if (fcntl(file.get(), F_GET_SEALS) < 0) return "is no shared memory";
  std::shared_ptr<Pages> pages =
      Pages::OfFile(fcntl(file.get(), F_DUPFD_CLOEXEC, 0), MemoryPool::AddressesPerRegion(budget));
  if (pages == nullptr) return "cannot be mapped: " + std::generic_category().message(errno);
  const std::span<char> bytes = pages->Label();
  const std::optional<Label> label = Unframed<Label>({bytes.data(), bytes.size()});
  if (!label || label->top > pages->Capacity()) return "was not left by a clean stop";
  if (label->owner != wanted.owner || label->shard != wanted.shard) {
    return fmt::format("was kept by {} with other settings, or is another shard's",
                       label->owner.name);
  }
  // This process will change the pages, and may crash while somebody else still holds the file.
  std::ranges::fill(bytes, 0);
  kept = {std::move(pages), label->top, label->huge_until, label->notes_at, label->notes_bytes};
  checksum = label->checksum;
  return "";
}

}  // namespace

void PassMemoryOn(const MemoryOwner& owner, const KeptMemory& memory, PassedFiles& files) {
  const Instant began = SystemClock().Now();
  const auto sums = ChecksumsOf(memory);
  for (uint16_t shard = 0; shard < std::ssize(memory); ++shard) {
    const KeptPages& kept = memory[shard];
    if (kept.pages == nullptr) continue;
    const std::string label = Framed(Label{owner, shard, kept.top, kept.huge_until, kept.notes_at,
                                           kept.notes_bytes, sums[shard]});
    label.copy(kept.pages->Label().data(), kept.pages->Label().size());
    Descriptor file(fcntl(kept.pages->file(), F_DUPFD_CLOEXEC, 0));
    if (file.valid()) files.by_name[NameOfStore(shard)] = std::move(file);
  }
  spdlog::info("it keeps {} MiB in memory for its next process; their checksum took {:.3f} s",
               BytesIn(memory) / kMiB, (SystemClock().Now() - began) / 1.0s);
}

KeptMemory TakeMemoryOver(const MemoryOwner& owner, uint64_t budget, PassedFiles& files) {
  const Instant began = SystemClock().Now();
  KeptMemory memory(owner.shards);
  const auto give_up = [&](size_t shard, std::string_view why) {
    spdlog::warn("the memory that was kept for shard {} is not used: it {}", shard, why);
    memory[shard] = {};
  };
  std::vector<uint64_t> expected(owner.shards);
  for (uint16_t shard = 0; shard < owner.shards; ++shard) {
    Descriptor file = files.Take(NameOfStore(shard));
    if (!file.valid()) continue;
    const std::string wrong =
        Open(std::move(file), {owner, shard}, budget, memory[shard], expected[shard]);
    if (!wrong.empty()) give_up(shard, wrong);
  }
  // As much as a load may pass the budget by.
  const bool fits = BytesIn(memory) <= budget + std::max<uint64_t>(budget / 16, 16 * kMiB);
  const auto sums = ChecksumsOf(memory);
  for (size_t shard = 0; shard < memory.size(); ++shard) {
    if (memory[shard].pages == nullptr || (fits && sums[shard] == expected[shard])) continue;
    give_up(shard, fits ? "is damaged" : "does not fit in --memory");
  }
  if (const size_t bytes = BytesIn(memory); bytes > 0) {
    spdlog::info("it takes over {} MiB that its last process kept; their check took {:.3f} s",
                 bytes / kMiB, (SystemClock().Now() - began) / 1.0s);
  }
  return memory;
}

std::string TermsForMemory(const MemoryOwner& owner, uint64_t budget_needed) {
  return absl::BytesToHexString(Framed(Terms{owner, budget_needed}));
}

bool AcceptsTerms(const std::string& terms, const MemoryOwner& owner, uint64_t budget) {
  if (terms.size() % 2 != 0) return false;
  const std::optional<Terms> asked = Unframed<Terms>(absl::HexStringToBytes(terms));
  return asked && asked->owner == owner && asked->budget_needed <= budget;
}

}  // namespace gimbal
