#include "command/data/hash_value.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <cstdint>

namespace gimbal {
namespace {

// Beyond this many comparisons, building an index is cheaper than searching for each field.
constexpr size_t kComparisonsMax = 4096;
constexpr size_t kLookupsPerIndexBuild = 8;
constexpr size_t kAbsent = SIZE_MAX;

// To list a field, and to look it up once or reply with it.
constexpr Duration kWorkPerField = 50ns;
// To compare it with a further name. A look in the index is worth kLookupsPerIndexBuild of these.
constexpr Duration kWorkPerComparison = 7ns;
// To pass over fields, if they are short.
constexpr Duration kWorkPerSearchedByte = 1ns;

// Seven bits of the length a byte, lowest first; the top bit says that more follow.
void AppendSized(std::string_view bytes, std::string& out) {
  size_t size = bytes.size();
  for (; size >= 0x80; size >>= 7) out.push_back(static_cast<char>(size | 0x80));
  out.push_back(static_cast<char>(size));
  out.append(bytes);
}

std::string_view TakeSized(std::string_view& encoded) {
  size_t size = 0;
  for (int shift = 0; !encoded.empty() && shift < 32; shift += 7) {
    const auto byte = static_cast<uint8_t>(encoded.front());
    encoded.remove_prefix(1);
    size |= size_t{byte & 0x7fU} << shift;
    if (byte < 0x80) break;
  }
  const std::string_view bytes = encoded.substr(0, size);
  encoded.remove_prefix(bytes.size());
  return bytes;
}

}  // namespace

HashValue::HashValue(std::string_view encoded, WorkMeter& meter) {
  // They are counted first, since a list that grew to megabytes would take longer than is charged.
  size_t count = 0;
  for (std::string_view rest = encoded; !rest.empty(); ++count) {
    meter.Charge(kWorkPerField);
    TakeSized(rest);
    TakeSized(rest);
  }
  fields_.reserve(count + 1);
  while (!encoded.empty()) fields_.push_back({TakeSized(encoded), TakeSized(encoded)});
}

void HashValue::ExpectLookups(std::span<const std::string_view> words, size_t stride,
                              WorkMeter& meter) {
  const size_t lookups = words.size() / stride;
  const size_t passes = lookups > 1 ? std::min(lookups, kLookupsPerIndexBuild) : 0;
  meter.Charge(static_cast<int64_t>(passes * fields_.size()) * kWorkPerComparison);
  if (lookups < kLookupsPerIndexBuild || lookups * (fields_.size() + lookups) <= kComparisonsMax) {
    return;
  }
  index_.emplace(lookups);
  for (size_t i = 0; i < words.size(); i += stride) index_->emplace(words[i], kAbsent);
  for (size_t i = 0; i < fields_.size(); ++i) {
    const auto found = index_->find(fields_[i].name);
    if (found != index_->end()) found->second = std::min(found->second, i);
  }
}

size_t HashValue::PositionOf(std::string_view name) const {
  if (index_) {
    const auto found = index_->find(name);
    if (found != index_->end()) return std::min(found->second, fields_.size());
  }
  return std::ranges::find(fields_, name, &Field::name) - fields_.begin();
}

std::optional<std::string_view> HashValue::Find(std::string_view name) const {
  const size_t position = PositionOf(name);
  if (position == fields_.size()) return std::nullopt;
  return fields_[position].value;
}

bool HashValue::Set(std::string_view name, std::string_view value) {
  const size_t position = PositionOf(name);
  if (position < fields_.size()) {
    fields_[position].value = value;
    return false;
  }
  fields_.push_back({name, value});
  if (index_) index_->insert_or_assign(name, position);
  return true;
}

std::string HashValue::Encode() const {
  std::string encoded;
  for (const Field& field : fields_) AppendField(field, encoded);
  return encoded;
}

bool HashValue::NamesAFieldTwice() const {
  absl::flat_hash_set<std::string_view, KeyedHash> names;
  return !std::ranges::all_of(fields_,
                              [&](const Field& field) { return names.insert(field.name).second; });
}

std::optional<std::string_view> HashValue::FindIn(std::string_view encoded, std::string_view name,
                                                  WorkMeter& meter) {
  while (!encoded.empty()) {
    const char* begin = encoded.data();
    const Field field{TakeSized(encoded), TakeSized(encoded)};
    const bool found = field.name == name;
    meter.Charge(((found ? field.value : encoded).data() - begin) * kWorkPerSearchedByte);
    if (found) return field.value;
  }
  return std::nullopt;
}

void HashValue::AppendField(const Field& field, std::string& out) {
  AppendSized(field.name, out);
  AppendSized(field.value, out);
}

}  // namespace gimbal
