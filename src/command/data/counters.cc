#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <cerrno>
#include <cmath>
#include <cstdlib>
#include <limits>

#include "command/arguments.h"
#include "command/data/handlers.h"
#include "command/data/values.h"

namespace gimbal::handlers {
namespace {

void Add(std::string_view key, int64_t increment, Transaction& transaction, Reply& reply) {
  const Found found = Find(key, ValueType::kString, transaction, reply);
  if (found.refused) return;
  const std::optional<int64_t> old = IntegerArgument(found.ValueOr("0"), reply);
  if (!old) return;
  const std::optional<int64_t> sum = AddOrRefuse(*old, increment, reply);
  if (!sum) return;
  transaction.Put({key}, ValueType::kString, fmt::format_int(*sum).c_str(), found.ExpiresAt());
  reply.Integer(*sum);
}

// Long doubles and the C library's conversions, because clients expect Redis's very digits.
constexpr size_t kFloatBytesMax = 5 * 1024;

std::optional<long double> ParseFloat(std::string_view text) {
  if (text.empty() || text.size() >= kFloatBytesMax || absl::ascii_isspace(text.front())) {
    return std::nullopt;
  }
  const std::string terminated(text);
  char* end = nullptr;
  errno = 0;
  const long double value = std::strtold(terminated.c_str(), &end);
  const bool out_of_range = errno == ERANGE && (std::isinf(value) || value == 0);
  if (end != terminated.c_str() + text.size() || out_of_range || std::isnan(value)) {
    return std::nullopt;
  }
  return value;
}

std::string FormatFloat(long double value) {
  std::string text(kFloatBytesMax, '\0');
  text.resize(std::snprintf(text.data(), text.size(), "%.17Lf", value));
  text.erase(text.find_last_not_of('0') + 1);
  if (text.back() == '.') text.pop_back();
  return text == "-0" ? "0" : text;
}

}  // namespace

void Incr(Args args, Transaction& transaction, Reply& reply) {
  Add(args[1], 1, transaction, reply);
}

void Decr(Args args, Transaction& transaction, Reply& reply) {
  Add(args[1], -1, transaction, reply);
}

void IncrBy(Args args, Transaction& transaction, Reply& reply) {
  const std::optional<int64_t> increment = IntegerArgument(args[2], reply);
  if (increment) Add(args[1], *increment, transaction, reply);
}

void DecrBy(Args args, Transaction& transaction, Reply& reply) {
  const std::optional<int64_t> decrement = IntegerArgument(args[2], reply);
  if (decrement == std::numeric_limits<int64_t>::min())
    return reply.Error("ERR decrement would overflow");
  if (decrement) Add(args[1], -*decrement, transaction, reply);
}

void IncrByFloat(Args args, Transaction& transaction, Reply& reply) {
  const Found found = Find(args[1], ValueType::kString, transaction, reply);
  if (found.refused) return;
  const std::optional<long double> old = ParseFloat(found.ValueOr("0"));
  const std::optional<long double> increment = ParseFloat(args[2]);
  if (!old || !increment) return reply.Error("ERR value is not a valid float");
  const long double sum = *old + *increment;
  if (!std::isfinite(sum)) return reply.Error("ERR increment would produce NaN or Infinity");
  const std::string text = FormatFloat(sum);
  transaction.Put({args[1]}, ValueType::kString, text, found.ExpiresAt());
  reply.Bulk(text);
}

}  // namespace gimbal::handlers
