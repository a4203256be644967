#include "store/memory/hole_lists.h"

#include <algorithm>
#include <bit>

namespace gimbal {
namespace {

constexpr int kClassBits = 4;

// A class holds holes both smaller and larger than a request; each look costs a cache miss.
constexpr int kLooksMax = 4;

struct Links {
  BlockHeader* previous;
  BlockHeader* next;
};

Links& LinksOf(BlockHeader* hole) { return *reinterpret_cast<Links*>(hole + 1); }

size_t ClassOf(uint32_t units) {
  const int shift = std::max(0, static_cast<int>(std::bit_width(units)) - kClassBits - 1);
  return (static_cast<size_t>(shift) << kClassBits) + (units >> shift);
}

}  // namespace

void HoleLists::Add(BlockHeader* hole) {
  if (hole->units == 1) return;
  const size_t size_class = ClassOf(hole->units);
  BlockHeader*& first = first_[size_class];
  LinksOf(hole) = {nullptr, first};
  if (first != nullptr) LinksOf(first).previous = hole;
  first = hole;
  occupied_[size_class / kWordBits] |= uint64_t{1} << size_class % kWordBits;
  bytes_ += hole->Bytes();
}

void HoleLists::Remove(BlockHeader* hole) {
  if (hole->units == 1) return;
  const size_t size_class = ClassOf(hole->units);
  const auto [previous, next] = LinksOf(hole);
  (previous != nullptr ? LinksOf(previous).next : first_[size_class]) = next;
  if (next != nullptr) LinksOf(next).previous = previous;
  if (first_[size_class] == nullptr) {
    occupied_[size_class / kWordBits] &= ~(uint64_t{1} << size_class % kWordBits);
  }
  bytes_ -= hole->Bytes();
}

BlockHeader* HoleLists::BestFit(uint32_t units) const {
  BlockHeader* hole = first_[ClassOf(units)];
  for (int looks = 0; hole != nullptr && looks < kLooksMax; ++looks, hole = LinksOf(hole).next) {
    if (hole->units >= units) return hole;
  }
  for (size_t from = ClassOf(units) + 1; from < kClasses; from += kWordBits - from % kWordBits) {
    const uint64_t larger = occupied_[from / kWordBits] >> from % kWordBits;
    if (larger != 0) return first_[from + std::countr_zero(larger)];
  }
  return nullptr;
}

BlockHeader* HoleLists::Largest() const {
  for (size_t word = occupied_.size(); word-- > 0;) {
    if (occupied_[word] != 0) return first_[word * kWordBits + std::bit_width(occupied_[word]) - 1];
  }
  return nullptr;
}

}  // namespace gimbal
