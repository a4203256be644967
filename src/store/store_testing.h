#pragma once

// What the store's tests and its benchmark share.

#include <sys/resource.h>

#include <chrono>
#include <cmath>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <memory>
#include <random>
#include <string>
#include <thread>
#include <vector>

#include "store/paging/resident.h"
#include "store/store.h"

namespace gimbal {

inline long FaultsOfThisThread() {
  rusage usage{};
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_minflt;
}

// Sanitizers keep memory of their own for every page that the program touches.
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
inline constexpr bool kResidentSizeIsOurs = false;
#else
inline constexpr bool kResidentSizeIsOurs = true;
#endif

template <typename Condition>
bool Eventually(Condition condition) {
  const auto deadline = std::chrono::steady_clock::now() + 120s;
  while (!condition()) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(1ms);
  }
  return true;
}

inline std::string Encoded(const Record& record) {
  std::string bytes;
  AppendRecord(record, bytes);
  return bytes;
}

inline void Settle(Store& store) {
  while (store.HasWork()) store.Work();
}

// Draws numbers below `count`: uniformly, or with the chance of n near 1/n, as Zipf 1.0 does.
inline uint64_t Draw(std::mt19937_64& random, uint64_t count, bool zipf) {
  if (!zipf) return random() % count;
  const double exponent = std::uniform_real_distribution<>()(random);
  return static_cast<uint64_t>(std::pow(static_cast<double>(count), exponent)) - 1;
}

// A shard's worth of numbered records, of 20 + 200 bytes, scattered over its slots.
class NumberedRecords {
 public:
  static constexpr size_t kKeyValueBytes = 220;

  NumberedRecords(MemoryPool& pool, size_t slot_count) : store(pool) {
    for (size_t i = 0; i < slot_count; ++i) slots.push_back(store.Create());
  }

  // Lasts until the next call.
  Key KeyOf(uint64_t number) {
    std::memcpy(key_.data(), &number, sizeof number);
    return {key_};
  }

  std::unique_ptr<SlotStore>& SlotOf(uint64_t number) {
    return slots[DigestOf({reinterpret_cast<const char*>(&number), sizeof number}) % slots.size()];
  }

  void Write(uint64_t number) {
    version_ = Next(version_);
    SlotOf(number)->Merge({.key = KeyOf(number), .value = value_, .version = version_});
  }

  // With a value of 180 to 220 bytes, which seldom fits in the place of the last.
  void WriteUnevenly(uint64_t number, std::mt19937_64& random) {
    const size_t usual_bytes = value_.size();
    value_.resize(usual_bytes - 20 + random() % 41, 'v');
    Write(number);
    value_.resize(usual_bytes, 'v');
  }

  // As a shard that is never idle does. Returns the number of slices.
  size_t WorkWhileUrgent() {
    size_t slices = 0;
    for (; store.HasUrgentWork(); ++slices) store.Work();
    return slices;
  }

  void Load(uint64_t count) {
    for (uint64_t number = 0; number < count; ++number) {
      Write(number);
      WorkWhileUrgent();
    }
  }

  Store store;
  std::vector<std::unique_ptr<SlotStore>> slots;

 private:
  std::string key_ = std::string(20, 'k');
  std::string value_ = std::string(kKeyValueBytes - 20, 'v');
  Version version_{};
};

}  // namespace gimbal
