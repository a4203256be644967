#include "client/names.h"

#include <algorithm>
#include <charconv>
#include <cstdint>
#include <functional>
#include <utility>
#include <vector>

#include "base/once.h"
#include "client/command_kinds.h"
#include "client/resp_reader.h"
#include "client/resp_writer.h"

namespace gimbal::client {
namespace {

// The word that has the sequence number of the command's own name; null if there is none.
const std::string_view* SequenceWordOf(Words command) {
  if (command.empty()) return nullptr;
  if (Is(command[0], "once")) return command.size() > 2 ? &command[2] : nullptr;
  const size_t options = Is(command[0], "setv") ? 3 : Is(command[0], "delv") ? 2 : command.size();
  for (size_t i = options; i + 2 < command.size(); ++i) {
    if (Is(command[i], "once")) return &command[i + 2];
  }
  return nullptr;
}

// Calls `test` with that word of each name, the outermost first, until it returns true.
template <typename Test>
bool AnyName(Words command, const Test& test) {
  const auto has_one = [&](Words one) {
    const std::string_view* word = SequenceWordOf(one);
    return word != nullptr && test(*word);
  };
  if (command.size() > kWordsOfOnce && Is(command[0], "once")) {
    if (has_one(command)) return true;
    command = command.subspan(kWordsOfOnce);
  }
  return IsOrCarries(command, std::cref(has_one));
}

bool IsBare(std::string_view word) { return word.find(once::kBornMark) == std::string_view::npos; }

enum class Dated : uint8_t { kOutermost, kBare };

WallMs DateIn(std::string_view text) {
  WallMs date = 0;
  std::from_chars(text.begin() + text.find(once::kBornMark) + 1, text.end(), date);
  return date;
}

void Date(Dated which, WallMs born, std::string& encoded) {
  const std::vector<std::string_view> words = WordsOf(encoded);
  std::vector<bool> is_dated(words.size());
  AnyName(words, [&](const std::string_view& word) {
    is_dated[&word - words.data()] = which == Dated::kOutermost || IsBare(word);
    return which == Dated::kOutermost;
  });
  const std::string date = once::kBornMark + std::to_string(std::max<WallMs>(born, 0));
  std::string dated;
  dated.reserve(encoded.size() + date.size());
  AppendCommandHeader(words.size(), dated);
  for (size_t i = 0; i < words.size(); ++i) {
    if (is_dated[i]) {
      std::string_view sequence = words[i].substr(0, words[i].find(once::kBornMark));
      if (which == Dated::kOutermost && sequence.starts_with(once::kTrackMark))
        sequence.remove_prefix(1);
      AppendArgument(std::string(sequence) + date, dated);
    } else {
      AppendArgument(words[i], dated);
    }
  }
  encoded = std::move(dated);
}

}  // namespace

bool HasItsOwnName(Words command) {
  return SequenceWordOf(command) != nullptr || (!command.empty() && Is(command[0], "once"));
}

bool CarriesAName(Words command) { return IsOrCarries(command, HasItsOwnName); }

bool CarriesABareName(Words command) { return AnyName(command, IsBare); }

void Redate(WallMs born, std::string& encoded) { Date(Dated::kOutermost, born, encoded); }

void DateBareNames(WallMs born, std::string& encoded) { Date(Dated::kBare, born, encoded); }

std::optional<WallMs> DateOfferedIn(std::string_view error) {
  if (!error.starts_with(once::kTooOld) && !error.starts_with(once::kTooNew)) return std::nullopt;
  return DateIn(error);
}

std::optional<WallMs> DateOnTrack(std::string_view encoded) {
  const std::vector<std::string_view> words = WordsOf(encoded);
  const std::string_view* word = SequenceWordOf(words);
  if (word == nullptr || !word->starts_with(once::kTrackMark)) return std::nullopt;
  return DateIn(*word);
}

std::vector<std::string_view> WordsOf(std::string_view encoded) {
  RespValue request;
  ReadResp(encoded, request);
  std::vector<std::string_view> words;
  words.reserve(request.elements.size());
  for (const RespValue& word : request.elements) words.push_back(word.text);
  return words;
}

}  // namespace gimbal::client
