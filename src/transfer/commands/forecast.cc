#include "transfer/commands/forecast.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "command/arguments.h"

namespace gimbal::transfer {
namespace {

// Half of what would overflow, which leaves room for the rounding of the sums.
constexpr double kCounterSizeMax = 0x1p62;

KeyType TypeNamed(std::string_view name) {
  constexpr std::array<std::string_view, 7> kNames{"",     "none", "string", "hash",
                                                   "list", "set",  "zset"};
  const auto* found = std::ranges::find(kNames, name);
  return found == kNames.end() ? KeyType::kUnknown : static_cast<KeyType>(found - kNames.begin());
}

}  // namespace

Forecast::Number Forecast::Number::Unknown() { return {INFINITY, false}; }

Forecast::Number Forecast::Number::Of(std::string_view text) {
  if (const auto integer = ParseInteger(text)) return {std::abs(static_cast<double>(*integer))};
  return {std::abs(ParsePlainFloat(text).value_or(INFINITY)), false};
}

void Forecast::Number::Admit(Number other) {
  size_max = std::max(size_max, other.size_max);
  is_integer &= other.is_integer;
}

Forecast::Forecast(size_t commands) {
  // A slot that has many commands mostly has few keys.
  constexpr size_t kKeysExpectedMax = 4096;
  uses_.reserve(commands);
  keys_.reserve(std::min(commands, kKeysExpectedMax));
  keys_by_name_.reserve(keys_.capacity());
}

void Forecast::Add(const CommandItem& command, Step& step) {
  Use& use = uses_.emplace_back(Use{command, &step});
  if (!command.form) return;
  const Form& form = FormWith(*command.form);
  const auto [key, is_new] = keys_by_name_.try_emplace(command.Word(1), keys_.size());
  use.key = key->second;
  if (is_new) keys_.push_back({key->first});
  // Its type may matter later, unless this replaces it.
  if (is_new && !form.ReplacesTheKey()) subjects_.push_back(use.key);
  if (!form.IsCounter()) return;
  const auto field = form.needs == KeyType::kHash ? std::optional(command.Word(2)) : std::nullopt;
  if (counters_.empty()) counters_by_name_.reserve(keys_.capacity());
  const auto counter = counters_by_name_.try_emplace({use.key, field}, counters_.size());
  use.counter = counter.first->second;
  if (counter.second) counters_.push_back({use.key, field});
  keys_[use.key].has_counters = true;
}

void Forecast::NextQuestion() {
  question_ = static_cast<Question>(static_cast<int>(question_) + 1);
  subjects_ = std::exchange(may_exist_, {});
  answered_ = 0;
  for (uint32_t i = 0; question_ == Question::kCounters && i < counters_.size(); ++i) {
    const KeyType needs = counters_[i].field ? KeyType::kHash : KeyType::kString;
    if (keys_[counters_[i].key].type == needs) subjects_.push_back(i);
  }
}

// All is in a TRANSACT, which the pacing does not take for a client's request.
bool Forecast::Ask(size_t cost, Job& job) {
  while (question_ != Question::kNone && answered_ == subjects_.size()) NextQuestion();
  if (question_ == Question::kNone) return false;
  std::vector<std::string_view>& words = job.words;
  words = {"TRANSACT", "", "0"};
  if (question_ == Question::kExistence) words.insert(words.end(), {"", "EXISTS"});
  for (asked_ = 0; answered_ + asked_ < subjects_.size() && job.cost < cost; ++asked_) {
    const uint32_t subject = subjects_[answered_ + asked_];
    const Counter* counter = question_ == Question::kCounters ? &counters_[subject] : nullptr;
    const std::string_view key = words[1] = keys_[counter != nullptr ? counter->key : subject].name;
    const size_t had = words.size();
    if (question_ == Question::kExistence) {
      words.push_back(key);
    } else if (counter == nullptr) {
      words.insert(words.end(), {"2", "TYPE", key});
    } else if (counter->field) {
      words.insert(words.end(), {"3", "HGET", key, *counter->field});
      job.cost += counter->field->size();
    } else {
      // That is one byte more than a plain number has.
      words.insert(words.end(), {"4", "GETRANGE", key, "0", "32"});
    }
    job.cost += kCostOfALookup + (words.size() - had) * kCostOfAWord + key.size();
  }
  if (question_ == Question::kExistence) words[3] = job.text = std::to_string(asked_ + 1);
  return true;
}

void Forecast::TakeAnswer(const RespValue& reply) {
  const auto asked = std::span(subjects_).subspan(answered_, asked_);
  answered_ += asked_;
  const std::vector<RespValue>& answers = reply.elements;
  if (answers.size() != (question_ == Question::kExistence ? 1 : asked.size())) return;
  for (size_t i = 0; i < asked.size(); ++i) {
    if (question_ == Question::kCounters) {
      const bool is_absent = answers[i].type == RespValue::Type::kNil;
      NumberOf(counters_[asked[i]]) = is_absent ? Number{} : Number::Of(answers[i].text);
    } else if (question_ == Question::kTypes) {
      const KeyType type = TypeNamed(answers[i].text);
      Replace(keys_[asked[i]], type, type == KeyType::kAbsent ? Number{} : Number::Unknown());
    } else if (answers[0].type == RespValue::Type::kInteger && answers[0].integer == 0) {
      Replace(keys_[asked[i]], KeyType::kAbsent, {});
    } else {
      may_exist_.push_back(asked[i]);
    }
  }
}

Forecast::Number& Forecast::NumberOf(Counter& counter) {
  const KnownKey& key = keys_[counter.key];
  if (std::exchange(counter.era, key.era) != key.era) counter.number = key.rest;
  return counter.number;
}

void Forecast::Admit(uint32_t key, std::optional<std::string_view> field, std::string_view value) {
  const auto found = counters_by_name_.find(std::pair(key, field));
  if (found != counters_by_name_.end()) NumberOf(counters_[found->second]).Admit(Number::Of(value));
}

void Forecast::Replace(KnownKey& key, KeyType type, Number rest) {
  key.type = type;
  key.rest = rest;
  ++key.era;
}

// A script may write any key of its slot. Any other command writes only keys among its words.
void Forecast::Forget(const Use& use) {
  words_.clear();
  use.command.AppendWordsTo(words_);
  const Command& command = *FindCommand(words_[0]);
  if (command.carries != Carries::kNothing || command.reach != Reach::kNamedKeys) {
    for (KnownKey& key : keys_) Replace(key, KeyType::kUnknown, Number::Unknown());
    return;
  }
  for (const std::string_view word : words_) {
    const auto key = keys_by_name_.find(word);
    if (key != keys_by_name_.end())
      Replace(keys_[key->second], KeyType::kUnknown, Number::Unknown());
  }
}

bool Forecast::Apply(const Use& use) {
  using enum Form::Effect;
  const Form& form = FormWith(*use.command.form);
  KnownKey& key = keys_[use.key];
  bool is_sure =
      form.needs == KeyType::kUnknown || key.type == form.needs || key.type == KeyType::kAbsent;
  words_.clear();
  if (key.has_counters) use.command.AppendWordsTo(words_);
  if (form.effect >= kAddsElements) key.type = form.needs;

  if (form.effect == kDeletes) {
    Replace(key, KeyType::kAbsent, {});
  } else if (form.effect == kMaySet &&
             (key.type == KeyType::kString || key.type == KeyType::kAbsent)) {
    key.type = KeyType::kString;
    if (key.has_counters) Admit(use.key, {}, words_[2]);
  } else if (form.effect == kMaySet) {
    Replace(key, KeyType::kUnknown, Number::Unknown());
  } else if (form.effect == kSetsNextWord || form.effect == kSetsLastWord) {
    Replace(key, KeyType::kString, {});
    if (key.has_counters) Admit(use.key, {}, form.effect == kSetsNextWord ? words_[2] : words_[3]);
  } else if (form.effect == kChangesBytes) {
    Replace(key, form.needs, Number::Unknown());
  } else if (form.effect == kSetsFields) {
    for (size_t i = 2; i < words_.size(); i += 2) Admit(use.key, words_[i], words_[i + 1]);
  } else if (form.IsCounter()) {
    Number& number = NumberOf(counters_[use.counter]);
    number.size_max += words_.size() == 2 ? 1 : Number::Of(words_.back()).size_max;
    is_sure &=
        number.size_max < kCounterSizeMax && (number.is_integer || form.effect == kAddsAFloat);
    number.is_integer = form.effect == kAddsAnInteger && number.is_integer;
  }
  return is_sure;
}

void Forecast::Judge() {
  for (const Use& use : uses_) {
    if (!use.command.form) {
      Forget(use);
    } else if (!Apply(use)) {
      use.step->is_sure = false;
    }
  }
}

}  // namespace gimbal::transfer
