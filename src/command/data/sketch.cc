#include "command/data/sketch.h"

#include <algorithm>
#include <bit>
#include <cmath>
#include <cstring>
#include <functional>
#include <optional>

namespace gimbal::sketch {
namespace {

constexpr std::string_view kMagic = "HYLL";
constexpr int kIndexBits = 14;
constexpr int kRegisterBits = 6;
constexpr unsigned kRegisterMask = 63;
// What is left of the hash for the run of zeros.
constexpr int kValueBits = 64 - kIndexBits;

// The three codes of the sparse form: 00llllll and 01llllll llllllll for zeros, and 1vvvvvll.
constexpr size_t kShortZerosMax = 64;
constexpr size_t kValueRunMax = 4;
constexpr uint8_t kSparseValueMax = 32;
constexpr size_t kSparseBytesMax = 3000;

// Austin Appleby's MurmurHash64A, with the seed that the format fixes.
uint64_t Murmur(std::string_view bytes) {
  constexpr uint64_t kMultiplier = 0xc6a4a7935bd1e995;
  const auto mix = [](uint64_t bits) { return bits ^ bits >> 47; };
  uint64_t hash = 0xadc83b19 ^ bytes.size() * kMultiplier;
  while (!bytes.empty()) {
    uint64_t word = 0;
    const size_t taken = std::min(bytes.size(), sizeof word);
    std::memcpy(&word, bytes.data(), taken);
    bytes.remove_prefix(taken);
    hash = (hash ^ (taken == sizeof word ? mix(word * kMultiplier) * kMultiplier : word)) *
           kMultiplier;
  }
  return mix(mix(hash) * kMultiplier);
}

std::string HeaderOf(Form form) {
  std::string header(kMagic);
  header += static_cast<char>(form);
  header.resize(kHeaderBytes);
  header[kStaleMarkAt] = '\x80';
  return header;
}

std::optional<std::string> EncodeSparse(const Registers& registers) {
  std::string encoded = HeaderOf(Form::kSparse);
  for (const uint8_t* at = registers.begin(); at != registers.end();) {
    const uint8_t value = *at;
    const uint8_t* end =
        value == 0 ? registers.end() : at + std::min<size_t>(kValueRunMax, registers.end() - at);
    const size_t run = std::find_if(at, end, [&](uint8_t next) { return next != value; }) - at;
    at += run;
    if (value != 0) {
      encoded += static_cast<char>(0x80 | (value - 1) << 2 | (run - 1));
    } else {
      if (run > kShortZerosMax) encoded += static_cast<char>(0x40 | (run - 1) >> 8);
      encoded += static_cast<char>(run - 1);
    }
    if (value > kSparseValueMax || encoded.size() > kSparseBytesMax) return std::nullopt;
  }
  return encoded;
}

// Calls visit(first, end, value) for each run of registers. False if the codes are damaged.
bool VisitRuns(std::string_view codes, const auto& visit) {
  size_t index = 0;
  for (size_t i = 0; i < codes.size(); ++i) {
    const auto code = static_cast<uint8_t>(codes[i]);
    const bool is_value = (code & 0x80) != 0;
    size_t run = code & (is_value ? 3 : 0x3f);
    if (!is_value && (code & 0x40) != 0) {
      if (++i == codes.size()) return false;
      run = run << 8 | static_cast<uint8_t>(codes[i]);
    }
    const size_t end = index + run + 1;
    if (end > kRegisters) return false;
    visit(index, end, static_cast<uint8_t>(is_value ? (code >> 2 & 0x1f) + 1 : 0));
    index = end;
  }
  return index == kRegisters;
}

// The two series of Otmar Ertl's "New cardinality estimation algorithms for HyperLogLog sketches".
double Sigma(double x) {
  if (x == 1) return INFINITY;
  double sum = x;
  for (double weight = 1, before = -1; sum != before; weight *= 2) {
    x *= x;
    before = sum;
    sum += x * weight;
  }
  return sum;
}

double Tau(double x) {
  if (x == 0 || x == 1) return 0;
  double sum = 1 - x;
  for (double weight = 0.5, before = -1; sum != before; weight /= 2) {
    x = std::sqrt(x);
    before = sum;
    sum -= (1 - x) * (1 - x) * weight;
  }
  return sum / 3;
}

// How many registers have each value.
using Histogram = std::array<int, kRegisterMask + 1>;

uint64_t EstimateFrom(const Histogram& histogram) {
  constexpr double kAlpha = 0.721347520444481703680;  // 1 / (2 ln 2)
  constexpr auto kCount = static_cast<double>(kRegisters);
  double sum = kCount * Tau((kCount - histogram[kValueBits + 1]) / kCount);
  for (int value = kValueBits; value >= 1; --value) sum = (sum + histogram[value]) / 2;
  sum += kCount * Sigma(histogram[0] / kCount);
  return std::llround(std::min(kAlpha * kCount * kCount / sum, 0x1p62));
}

// Neighbours often have one value. In a single histogram each would wait for the last one's store.
Histogram HistogramOfDense(std::string_view body) {
  std::array<Histogram, 4> parts{};
  for (size_t at = 0; at < body.size(); at += 3) {
    uint16_t low = 0;
    uint16_t high = 0;
    std::memcpy(&low, &body[at], sizeof low);
    std::memcpy(&high, &body[at + 1], sizeof high);
    ++parts[0][low & kRegisterMask];
    ++parts[1][low >> 6 & kRegisterMask];
    ++parts[2][high >> 4 & kRegisterMask];
    ++parts[3][high >> 10];
  }
  Histogram whole{};
  for (const Histogram& part : parts)
    std::ranges::transform(whole, part, whole.begin(), std::plus());
  return whole;
}

}  // namespace

Form FormOf(std::string_view header, size_t size) {
  if (size < kHeaderBytes || !header.starts_with(kMagic)) return Form::kNone;
  const auto form = static_cast<Form>(header[kMagic.size()]);
  return form == Form::kSparse || (form == Form::kDense && size == kDenseBytes) ? form
                                                                                : Form::kNone;
}

Observation Observation::Of(std::string_view element) {
  const uint64_t hash = Murmur(element);
  const int zeros = std::countr_zero(hash >> kIndexBits | uint64_t{1} << kValueBits);
  return {hash % kRegisters, static_cast<uint8_t>(zeros + 1)};
}

size_t Observation::DenseOffset() const {
  return std::min(kHeaderBytes + index * kRegisterBits / 8, kDenseBytes - 2);
}

bool Observation::RaiseIn(std::array<char, 2>& bytes) const {
  const size_t shift = index * kRegisterBits - (DenseOffset() - kHeaderBytes) * 8;
  const auto bits = std::bit_cast<uint16_t>(bytes);
  if ((bits >> shift & kRegisterMask) >= value) return false;
  bytes = std::bit_cast<std::array<char, 2>>(
      static_cast<uint16_t>((bits & ~(kRegisterMask << shift)) | unsigned{value} << shift));
  return true;
}

// Four registers fill three bytes.
bool MergeInto(std::string_view encoded, Registers& registers) {
  const std::string_view body = encoded.substr(kHeaderBytes);
  if (FormOf(encoded, encoded.size()) == Form::kSparse) {
    return VisitRuns(body, [&](size_t index, size_t end, uint8_t value) {
      for (; value != 0 && index < end; ++index)
        registers[index] = std::max(registers[index], value);
    });
  }
  for (size_t index = 0; index < kRegisters; index += 4) {
    uint32_t bits = 0;
    std::memcpy(&bits, &body[index / 4 * 3], 3);
    for (size_t i = 0; i < 4; ++i, bits >>= kRegisterBits) {
      registers[index + i] = std::max<uint8_t>(registers[index + i], bits & kRegisterMask);
    }
  }
  return true;
}

std::string Encode(const Registers& registers, Form least) {
  if (least == Form::kSparse) {
    if (std::optional<std::string> sparse = EncodeSparse(registers)) return std::move(*sparse);
  }
  std::string encoded = HeaderOf(Form::kDense);
  encoded.resize(kDenseBytes);
  for (size_t index = 0; index < kRegisters; index += 4) {
    uint32_t bits = 0;
    for (size_t i = 0; i < 4; ++i) bits |= uint32_t{registers[index + i]} << i * kRegisterBits;
    std::memcpy(&encoded[kHeaderBytes + index / 4 * 3], &bits, 3);
  }
  return encoded;
}

uint64_t Estimate(const Registers& registers) {
  Histogram histogram{};
  for (const uint8_t value : registers) ++histogram[value];
  return EstimateFrom(histogram);
}

std::optional<uint64_t> EstimateOf(std::string_view encoded) {
  const Form form = FormOf(encoded, encoded.size());
  if (form == Form::kNone) return std::nullopt;
  const std::string_view body = encoded.substr(kHeaderBytes);
  if (form == Form::kDense) return EstimateFrom(HistogramOfDense(body));
  Histogram histogram{};
  const bool is_sound = VisitRuns(body, [&](size_t first, size_t end, uint8_t value) {
    histogram[value] += static_cast<int>(end - first);
  });
  return is_sound ? std::optional(EstimateFrom(histogram)) : std::nullopt;
}

}  // namespace gimbal::sketch
