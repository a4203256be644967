#include "transfer/commands/batch.h"

#include <charconv>

#include "command/multi/multi.h"

namespace gimbal::transfer {

bool Batch::Joins(const CommandItem& first, const CommandItem& second) {
  return first.form && first.form == second.form && FormWith(*first.form).joins &&
         first.Word(1) == second.Word(1);
}

Batch::Batch(const CommandItem& first, Job& job) : job_(job) {
  // One of the user's own keys, since the user may be confined to those.
  job.words = {"TRANSACT", first.Word(FindCommand(first.Word(0))->keys.first), kUntilError};
}

void Batch::Add(const CommandItem& command) {
  std::vector<std::string_view>& words = job_.words;
  const size_t had = words.size();
  if (last_ && Joins(*last_, command)) {
    command.AppendWordsTo(words, /*from=*/2);
    if (joined_.empty() || joined_.back().first != count_at_) joined_.emplace_back(count_at_, 0);
    joined_.back().second = words.size() - count_at_ - 1;
  } else {
    count_at_ = had;
    words.push_back(command.count);
    command.AppendWordsTo(words);
  }
  job_.cost += kCostOfARecord + command.words.size() + (words.size() - had) * kCostOfAWord;
  last_ = command;
}

void Batch::Finish() {
  constexpr size_t kDigitsMax = 8;
  job_.text.resize(joined_.size() * kDigitsMax);
  char* digits = job_.text.data();
  for (const auto& [at, count] : joined_) {
    job_.words[at] = {digits, std::to_chars(digits, digits + kDigitsMax, count).ptr};
    digits += kDigitsMax;
  }
}

void Batch::FinishAsItsOnlyCommand() {
  job_.words.erase(job_.words.begin(), job_.words.begin() + static_cast<ptrdiff_t>(count_at_) + 1);
}

}  // namespace gimbal::transfer
