// The commands on the bits of a string. Bit 0 is the highest bit of the first byte.

#include <algorithm>
#include <bit>
#include <cstring>
#include <optional>
#include <string>
#include <vector>

#include "command/arguments.h"
#include "command/collection/bitmap.h"
#include "command/data/handlers.h"

namespace gimbal::handlers {
namespace {

using collection::Bitmap;
using collection::WithBitmap;
using Wide = __int128;

constexpr std::string_view kBadOffset = "ERR bit offset is not an integer or out of range";
// Redis's limit. A bit past Gimbal's own can be read, but not written.
constexpr int64_t kOffsetEnd = int64_t{1} << 32;

// An integer of up to 64 bits, at any bit of the string.
struct Field {
  size_t offset = 0;
  size_t bits = 1;
  bool is_signed = false;

  size_t EndByte() const { return (offset + bits + 7) / 8; }
  Wide Min() const { return is_signed ? -(Wide{1} << (bits - 1)) : 0; }
  Wide Max() const { return Min() + Mask(); }
  Wide Wrap(Wide number) const { return ((number - Min()) & Mask()) + Min(); }

  int64_t Get(Bitmap& bitmap) const {
    return static_cast<int64_t>(Wrap(ReadBytes(bitmap) >> Shift()));
  }

  void Set(Wide number, Bitmap& bitmap) const {
    Wide all = (ReadBytes(bitmap) & ~(Mask() << Shift())) | (number & Mask()) << Shift();
    std::string bytes(EndByte() - offset / 8, 0);
    for (size_t i = bytes.size(); i-- > 0; all >>= 8) bytes[i] = static_cast<char>(all);
    bitmap.Write(offset / 8, bytes);
  }

 private:
  Wide Mask() const { return (Wide{1} << bits) - 1; }
  size_t Shift() const { return EndByte() * 8 - offset - bits; }

  Wide ReadBytes(Bitmap& bitmap) const {
    Wide all = 0;
    for (const char byte : bitmap.Read(offset / 8, EndByte() - offset / 8)) {
      all = all << 8 | static_cast<uint8_t>(byte);
    }
    return all;
  }
};

// `unit` is what an offset that begins with '#' is multiplied by, or 0 if that is not allowed.
std::optional<size_t> ParseOffset(std::string_view text, size_t unit) {
  const bool in_units = unit != 0 && text.starts_with('#');
  const int64_t number = ParseInteger(text.substr(in_units ? 1 : 0)).value_or(-1);
  const Wide offset = Wide{number} * (in_units ? unit : 1);
  return offset >= 0 && offset < kOffsetEnd ? std::optional<size_t>(offset) : std::nullopt;
}

enum class Overflow : uint8_t { kWrap, kSaturate, kFail };

struct FieldStep {
  enum class Verb : uint8_t { kGet, kSet, kIncrBy };

  Verb verb;
  Field field;
  int64_t operand = 0;
  Overflow overflow = Overflow::kWrap;

  void Run(Bitmap& bitmap, Reply& reply) const {
    const int64_t old = field.Get(bitmap);
    if (verb == Verb::kGet) return reply.Integer(old);
    const Wide wanted = verb == Verb::kIncrBy ? Wide{old} + operand
                        : field.is_signed     ? Wide{operand}
                                              : Wide{static_cast<uint64_t>(operand)};
    const Wide nearest = std::clamp(wanted, field.Min(), field.Max());
    if (wanted != nearest && overflow == Overflow::kFail) return reply.Nil();
    const Wide result = overflow == Overflow::kWrap ? field.Wrap(wanted) : nearest;
    field.Set(result, bitmap);
    reply.Integer(verb == Verb::kSet ? old : static_cast<int64_t>(result));
  }
};

// Returns the error, if there is one.
std::string_view ParseField(std::string_view type, std::string_view offset, Field& field) {
  field.is_signed = type.starts_with('i');
  const bool has_sign = field.is_signed || type.starts_with('u');
  field.bits = has_sign ? ParseInteger<size_t>(type.substr(1)).value_or(0) : 0;
  if (field.bits < 1 || field.bits > (field.is_signed ? 64 : 63)) {
    return "ERR Invalid bitfield type. Use something like i16 u8. Note that u64 is not supported "
           "but i64 is.";
  }
  const std::optional<size_t> first_bit = ParseOffset(offset, field.bits);
  field.offset = first_bit.value_or(0);
  return first_bit ? "" : kBadOffset;
}

std::string_view ParseSteps(Args words, std::vector<FieldStep>& steps) {
  using Verb = FieldStep::Verb;
  for (Overflow overflow = Overflow::kWrap; !words.empty();) {
    if (IsWord(words[0], "overflow") && words.size() >= 2) {
      const std::string_view name = words[1];
      overflow = IsWord(name, "sat")    ? Overflow::kSaturate
                 : IsWord(name, "fail") ? Overflow::kFail
                                        : Overflow::kWrap;
      if (overflow == Overflow::kWrap && !IsWord(name, "wrap"))
        return "ERR Invalid OVERFLOW type specified";
      words = words.subspan(2);
      continue;
    }
    const Verb verb = IsWord(words[0], "set")      ? Verb::kSet
                      : IsWord(words[0], "incrby") ? Verb::kIncrBy
                                                   : Verb::kGet;
    const size_t length = verb == Verb::kGet ? 3 : 4;
    if (words.size() < length || (verb == Verb::kGet && !IsWord(words[0], "get")))
      return kSyntaxError;
    FieldStep& step = steps.emplace_back(FieldStep{.verb = verb, .overflow = overflow});
    if (const auto error = ParseField(words[1], words[2], step.field); !error.empty()) return error;
    const std::optional<int64_t> operand = verb == Verb::kGet ? 0 : ParseInteger(words[3]);
    if (!operand) return kNotAnInteger;
    step.operand = *operand;
    words = words.subspan(length);
  }
  return {};
}

void RunSteps(bool may_write, Args args, Transaction& transaction, Reply& reply) {
  std::vector<FieldStep> steps;
  if (const auto error = ParseSteps(args.subspan(2), steps); !error.empty())
    return reply.Error(error);
  size_t size = 0;
  for (const FieldStep& step : steps) {
    if (step.verb != FieldStep::Verb::kGet) size = std::max(size, step.field.EndByte());
  }
  if (size > 0 && !may_write)
    return reply.Error("ERR BITFIELD_RO only supports the GET subcommand");
  if (size > kValueBytesMax) return reply.Error(kValueTooLarge);
  transaction.meter().Charge(std::ssize(steps) * 50ns);
  WithBitmap(args[1], transaction, reply, [&](Bitmap& bitmap) {
    bitmap.GrowTo(size);
    reply.Array(steps.size());
    for (const FieldStep& step : steps) step.Run(bitmap, reply);
  });
}

// From `begin` up to `end`.
struct BitRange {
  size_t begin = 0;
  size_t end = 0;
};

// `words` are up to a start, an end and a unit. Nothing after an error.
std::optional<BitRange> ParseRange(Args words, size_t bytes, Reply& reply) {
  const bool in_bits = words.size() == 3 && IsWord(words[2], "bit");
  const std::optional<int64_t> first = words.empty() ? 0 : IntegerArgument(words[0], reply);
  if (!first) return std::nullopt;
  if (words.size() == 3 && !in_bits && !IsWord(words[2], "byte")) {
    reply.Error(kSyntaxError);
    return std::nullopt;
  }
  const std::optional<int64_t> last = words.size() < 2 ? -1 : IntegerArgument(words[1], reply);
  if (!last) return std::nullopt;
  const auto count = static_cast<int64_t>(bytes * (in_bits ? 8 : 1));
  const auto place = [&](int64_t index) -> size_t {
    return std::clamp<int64_t>(index < 0 ? index + count : index, 0, count);
  };
  const size_t end = std::min<size_t>(place(*last) + 1, count);
  const size_t unit = in_bits ? 1 : 8;
  return BitRange{std::min(place(*first), end) * unit, end * unit};
}

// The bytes that hold the range, in which its bits that equal `bit` are set and no others are.
std::string BitsEqualTo(bool bit, BitRange range, Bitmap& bitmap, WorkMeter& meter) {
  if (range.begin == range.end) return {};
  std::string bytes(bitmap.Read(range.begin / 8, (range.end + 7) / 8 - range.begin / 8));
  meter.Charge(std::ssize(bytes) * 1ns);
  if (!bit)
    std::ranges::transform(bytes, bytes.begin(), [](char c) { return static_cast<char>(~c); });
  bytes.front() = static_cast<char>(bytes.front() & 0xff >> range.begin % 8);
  bytes.back() = static_cast<char>(bytes.back() & 0xff << -range.end % 8);
  return bytes;
}

int64_t CountOnes(std::string bytes) {
  int64_t ones = 0;
  uint64_t word = 0;
  bytes.resize((bytes.size() + sizeof word - 1) / sizeof word * sizeof word);
  for (size_t i = 0; i < bytes.size(); i += sizeof word) {
    std::memcpy(&word, &bytes[i], sizeof word);
    ones += std::popcount(word);
  }
  return ones;
}

}  // namespace

void GetBit(Args args, Transaction& transaction, Reply& reply) {
  const std::optional<size_t> offset = ParseOffset(args[2], 0);
  if (!offset) return reply.Error(kBadOffset);
  WithBitmap(args[1], transaction, reply,
             [&](Bitmap& bitmap) { reply.Integer(Field{*offset}.Get(bitmap)); });
}

void SetBit(Args args, Transaction& transaction, Reply& reply) {
  const std::optional<size_t> offset = ParseOffset(args[2], 0);
  if (!offset) return reply.Error(kBadOffset);
  if (args[3] != "0" && args[3] != "1")
    return reply.Error("ERR bit is not an integer or out of range");
  const FieldStep step{FieldStep::Verb::kSet, {*offset}, args[3] == "1"};
  if (step.field.EndByte() > kValueBytesMax) return reply.Error(kValueTooLarge);
  WithBitmap(args[1], transaction, reply, [&](Bitmap& bitmap) {
    bitmap.GrowTo(step.field.EndByte());
    step.Run(bitmap, reply);
  });
}

void BitField(Args args, Transaction& transaction, Reply& reply) {
  RunSteps(/*may_write=*/true, args, transaction, reply);
}

void BitFieldRo(Args args, Transaction& transaction, Reply& reply) {
  RunSteps(/*may_write=*/false, args, transaction, reply);
}

void BitCount(Args args, Transaction& transaction, Reply& reply) {
  WithBitmap(args[1], transaction, reply, [&](Bitmap& bitmap) {
    if (!bitmap.existed()) return reply.Integer(0);
    if (args.size() > 5) return reply.Error(kSyntaxError);
    if (args.size() > 3) {
      const std::optional<int64_t> first = IntegerArgument(args[2], reply);
      const std::optional<int64_t> last = first ? IntegerArgument(args[3], reply) : std::nullopt;
      if (!last) return;
      if (*last < *first && *first < 0) return reply.Integer(0);
    }
    const std::optional<BitRange> range = ParseRange(args.subspan(2), bitmap.size(), reply);
    if (range) reply.Integer(CountOnes(BitsEqualTo(true, *range, bitmap, transaction.meter())));
  });
}

void BitPos(Args args, Transaction& transaction, Reply& reply) {
  const std::optional<int64_t> bit = IntegerArgument(args[2], reply);
  if (!bit) return;
  if (*bit != 0 && *bit != 1) return reply.Error("ERR The bit argument must be 1 or 0.");
  WithBitmap(args[1], transaction, reply, [&](Bitmap& bitmap) {
    if (!bitmap.existed()) return reply.Integer(*bit == 1 ? -1 : 0);
    if (args.size() > 6) return reply.Error(kSyntaxError);
    const std::optional<BitRange> range = ParseRange(args.subspan(3), bitmap.size(), reply);
    if (!range) return;
    const std::string bytes = BitsEqualTo(*bit == 1, *range, bitmap, transaction.meter());
    const size_t at = bytes.find_first_not_of('\0');
    if (at != std::string::npos) {
      const size_t byte = range->begin / 8 + at;
      return reply.Integer(static_cast<int64_t>(byte * 8) +
                           std::countl_zero(static_cast<uint8_t>(bytes[at])));
    }
    // Unless the range has an end, zeros are taken to follow the string.
    const bool finds_padding = *bit == 0 && args.size() < 5 && !bytes.empty();
    reply.Integer(finds_padding ? static_cast<int64_t>(range->end) : -1);
  });
}

void BitOp(Args args, Transaction& transaction, Reply& reply) {
  const bool is_and = IsWord(args[1], "and");
  const bool is_or = IsWord(args[1], "or");
  const bool is_not = IsWord(args[1], "not");
  if (!is_and && !is_or && !is_not && !IsWord(args[1], "xor")) return reply.Error(kSyntaxError);
  if (is_not && args.size() != 4)
    return reply.Error("ERR BITOP NOT must be called with a single source key.");
  std::string result;
  for (size_t i = 3; i < args.size(); ++i) {
    Bitmap source({args[i]}, transaction.Peek({args[i]}), transaction);
    result.resize(std::max(result.size(), source.size()),
                  is_not || (is_and && i == 3) ? '\xff' : 0);
    const std::string_view bytes = source.Read(0, result.size());
    if (!source.error().empty()) return reply.Error(source.error());
    transaction.meter().Charge(std::ssize(bytes) * 1ns);
    std::ranges::transform(result, bytes, result.begin(), [=](char a, char b) {
      return static_cast<char>(is_and ? a & b : is_or ? a | b : a ^ b);
    });
  }
  if (!result.empty()) {
    transaction.Put({args[2]}, ValueType::kString, result, 0);
  } else if (transaction.Peek({args[2]})) {
    transaction.Delete({args[2]});
  }
  reply.Integer(std::ssize(result));
}

}  // namespace gimbal::handlers
