#include "transfer/cluster/slot_batches.h"

#include <fmt/format.h>

#include "command/arguments.h"
#include "command/collection/encoding.h"
#include "command/table.h"

namespace gimbal::transfer {
namespace {

// At least what ONCE and TRANSACT add to a request, and what RESP adds to a word.
constexpr size_t kWrapperWords = 8;
constexpr size_t kWrapperBytes = kKeyBytesMax + 256;
constexpr size_t kBytesAroundAWord = 12;

bool FitsInAWrapper(size_t words, size_t bytes) {
  return words + kWrapperWords <= kArgsMax &&
         bytes + words * kBytesAroundAWord + kWrapperBytes <= kRequestBytesMax;
}

std::string_view WordFor(Keep keep) {
  if (keep == Keep::kNone) return "REPLACE";
  return keep == Keep::kExisting ? "NX" : "NEWER";
}

void AppendItemWord(std::string_view word, std::string& out) {
  collection::AppendVarint(word.size(), out);
  out += word;
}

std::string_view TakeItemWord(std::string_view& items) {
  return collection::TakeBytes(collection::TakeVarint(items), items);
}

// Appends the number of the command's words, and then those. Returns its line.
uint64_t TakeCommand(std::string_view& items, std::vector<std::string_view>& words) {
  items.remove_prefix(1);
  const uint64_t line = collection::TakeVarint(items);
  words.push_back(TakeItemWord(items));
  for (size_t left = *ParseInteger<size_t>(words.back()); left > 0; --left) {
    words.push_back(TakeItemWord(items));
  }
  return line;
}

}  // namespace

void AppendItem(Item kind, const Record& record, std::string& out) {
  out += static_cast<char>(kind);
  AppendRecord(record, out);
}

void AppendItem(Item kind, Args command, uint64_t line, std::string& out) {
  out += static_cast<char>(kind);
  collection::AppendVarint(line, out);
  const fmt::format_int count(command.size());
  AppendItemWord({count.data(), count.size()}, out);
  for (const std::string_view word : command) AppendItemWord(word, out);
}

void VisitItems(std::string_view items, absl::FunctionRef<void(const Record&)> on_record,
                absl::FunctionRef<void(const Command&, Args, uint64_t line)> on_command) {
  for (std::vector<std::string_view> words; !items.empty(); words.clear()) {
    if (Item{items[0]} <= Item::kPart) {
      items.remove_prefix(1);
      on_record(*TakeRecord(items));
    } else {
      const uint64_t line = TakeCommand(items, words);
      on_command(*FindCommand(words[1]), Args(words).subspan(1), line);
    }
  }
}

void CutRecords(Slot slot, Keep keep, std::string_view items, size_t cost, Batch& batch) {
  batch.kind = Item{items[0]};
  batch.job = {.repeats = client::Repeats::kByName};
  batch.run.clear();
  std::string_view rest = items;
  do {
    const std::string_view from = rest = rest.substr(1);
    TakeRecord(rest);
    batch.run.append(from.data(), rest.data());
    batch.job.cost += kCostOfARecord + from.size() - rest.size();
  } while (batch.kind == Item::kRecord && batch.job.cost < cost && !rest.empty() &&
           Item{rest[0]} == Item::kRecord);
  batch.item_bytes = items.size() - rest.size();
  // The largest record is larger than a word may be.
  const std::string_view run = batch.run;
  const std::string_view first = run.substr(0, kValueBytesMax);
  batch.job.words = {"SLOTLOAD", ShortKeyOf(slot), WordFor(keep), first, run.substr(first.size())};
}

void CutCommands(std::string_view items, size_t cost, Batch& batch) {
  batch.job = {.words = {"TRANSACT", "", "0"}, .repeats = client::Repeats::kByName};
  std::vector<std::string_view>& words = batch.job.words;
  const size_t words_before = words.size() + 1;
  std::string_view rest = items;
  batch.lines = {TakeCommand(rest, words)};
  const auto take = [&] {
    batch.item_bytes = items.size() - rest.size();
    batch.job.cost = batch.item_bytes + (words.size() - words_before) * kCostOfAWord;
  };
  take();
  const bool fits = FitsInAWrapper(words.size(), batch.item_bytes);
  if (cost == 0 || !fits || Item{items[0]} == Item::kLoneCommand) {
    batch.kind = Item::kLoneCommand;
    words.erase(words.begin(), words.begin() + static_cast<ptrdiff_t>(words_before));
    if (!fits) batch.job.repeats = client::Repeats::kNever;
    return;
  }
  batch.kind = Item::kCommand;
  // One of the user's own keys, since the user may be confined to those.
  words[1] = words[words_before + FindCommand(words[words_before])->keys.first];
  while (!rest.empty() && (Item{rest[0]} == Item::kJoinedCommand ||
                           (Item{rest[0]} == Item::kCommand && batch.job.cost < cost))) {
    const size_t had = words.size();
    const uint64_t line = TakeCommand(rest, words);
    if (!FitsInAWrapper(words.size(), items.size() - rest.size())) return words.resize(had);
    batch.lines.push_back(line);
    take();
  }
}

}  // namespace gimbal::transfer
