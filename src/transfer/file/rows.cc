#include "transfer/file/rows.h"

#include <absl/container/inlined_vector.h>
#include <fmt/format.h>

#include <algorithm>

#include "command/arguments.h"
#include "command/collection/collection.h"
#include "command/collection/parts.h"

namespace gimbal::transfer {
namespace {

absl::Status NothingIn(std::string_view column, std::string_view purpose) {
  return absl::AbortedError(
      fmt::format("it has no '{}', which is to be the {}", Excerpt(column), purpose));
}

absl::Status TooLarge(std::string_view column) {
  return absl::AbortedError(fmt::format(
      "'{}' is too large: a value may have 1 MiB, and a key or a name 64 KiB", Excerpt(column)));
}

}  // namespace

absl::Status CheckNamesDiffer(Row row) {
  absl::InlinedVector<std::string_view, 32> names;
  for (const collection::Pair& cell : row) names.push_back(cell.key);
  std::ranges::sort(names, {}, [](std::string_view name) { return std::pair(name.size(), name); });
  const auto twice = std::ranges::adjacent_find(names);
  if (twice == names.end()) return absl::OkStatus();
  return absl::AbortedError(fmt::format("it has the name '{}' twice", Excerpt(*twice)));
}

absl::StatusOr<std::optional<std::string_view>> KeyByItsName(
    std::span<const std::string_view> names) {
  std::optional<std::string_view> key;
  for (const std::string_view name : names) {
    if (!IsWord(name, "id") && !IsWord(name, "key")) continue;
    if (key) {
      return absl::AbortedError(fmt::format("'{}' or '{}' may be the key; give --key", *key, name));
    }
    key = name;
  }
  return key;
}

absl::Status RowWriter::Add(Row row) {
  const auto key = std::ranges::find(row, std::string_view(layout_.key), &collection::Pair::key);
  if (key == row.end() || key->value.empty()) return NothingIn(layout_.key, "key");
  key_.assign(layout_.key_prefix).append(key->value);
  if (key_.size() > kKeyBytesMax) return TooLarge(key->key);

  if (!layout_.value.empty()) {
    const auto cell =
        std::ranges::find(row, std::string_view(layout_.value), &collection::Pair::key);
    if (cell == row.end()) return NothingIn(layout_.value, "value");
    if (cell->value.size() > kValueBytesMax) return TooLarge(cell->key);
    piece_.Add({.key = {key_}, .value = cell->value});
    return absl::OkStatus();
  }

  if (row.size() == 1) return absl::AbortedError("it has a key and no other value");
  fields_.clear();
  for (const collection::Pair& cell : row) {
    if (&cell == &*key) continue;
    if (!collection::FitsInAPage({cell.key, cell.value})) return TooLarge(cell.key);
    if (piece_.keeps_items()) collection::AppendPair(cell, fields_);
  }
  if (fields_.size() > collection::Collection::kFlatBytesMax) {
    AddLargeHash();
  } else {
    piece_.Add({.key = {key_}, .value = fields_, .type = ValueType::kHash});
  }
  return absl::OkStatus();
}

void RowWriter::AddLargeHash() {
  const auto add = [&](const Record& part) { piece_.Add(part); };
  collection::PartWriter writer({key_}, collection::Kind::kHash, Version{}, 0, add);
  for (std::string_view rest = fields_; !rest.empty();) {
    writer.Add(collection::TakeElement(collection::Layout::kValue, rest));
  }
  writer.Finish();
}

}  // namespace gimbal::transfer
