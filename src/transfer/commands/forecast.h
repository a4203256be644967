#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <string_view>
#include <utility>
#include <vector>

#include "transfer/cluster/errand.h"
#include "transfer/commands/command_file.h"

namespace gimbal::transfer {

// Finds out which of a slot's commands will succeed if all before them have, and nobody else
// writes. It asks the cluster about their keys, and follows those through the commands.
class Forecast {
 public:
  // For about so many commands.
  explicit Forecast(size_t commands);

  // First, all the commands in their order. Their items must outlast the forecast.
  void Add(const CommandItem& command, Step& step);
  // Then the questions, as an Errand makes them. An answer that does not fit tells nothing.
  bool Ask(size_t cost, Job& job);
  void TakeAnswer(const RespValue& reply);
  // At last this clears `is_sure` in the steps of the commands that may fail.
  void Judge();

 private:
  // What is known of a string or a field that counters are added to. It holds whichever of the
  // earlier writes are undone by an expiry.
  struct Number {
    static Number Unknown();
    static Number Of(std::string_view text);
    void Admit(Number other);

    // It is absent, or no further from 0 than this.
    double size_max = 0;
    bool is_integer = true;
  };

  struct KnownKey {
    std::string_view name;
    KeyType type = KeyType::kUnknown;
    bool has_counters = false;
    // Rises when all that the key held is replaced or forgotten. Then `rest` holds for its
    // counters.
    uint32_t era = 0;
    Number rest = Number::Unknown();
  };

  struct Counter {
    uint32_t key = 0;
    // Nothing for a string.
    std::optional<std::string_view> field;
    // That of its key when `number` was set.
    uint32_t era = UINT32_MAX;
    Number number;
  };

  struct Use {
    CommandItem command;
    Step* step = nullptr;
    uint32_t key = 0;
    uint32_t counter = 0;
  };

  using CounterName = std::pair<uint32_t, std::optional<std::string_view>>;
  // The keys are the user's own, so it need not withstand collisions.
  struct NameHash {
    size_t operator()(std::string_view key) const { return DigestOf(key); }
    size_t operator()(const CounterName& name) const {
      return absl::HashOf(name.first, DigestOf(name.second.value_or("")));
    }
  };

  // Most imports are of new keys, and then end after the first.
  enum class Question : uint8_t { kExistence, kTypes, kCounters, kNone };

  void NextQuestion();
  Number& NumberOf(Counter& counter);
  void Admit(uint32_t key, std::optional<std::string_view> field, std::string_view value);
  static void Replace(KnownKey& key, KeyType type, Number rest);
  void Forget(const Use& use);
  bool Apply(const Use& use);

  std::vector<Use> uses_;
  std::vector<KnownKey> keys_;
  absl::flat_hash_map<std::string_view, uint32_t, NameHash, std::equal_to<>> keys_by_name_;
  std::vector<Counter> counters_;
  absl::flat_hash_map<CounterName, uint32_t, NameHash> counters_by_name_;

  // The keys or counters that `question_` is for; how many have their answer, and are being asked.
  Question question_ = Question::kExistence;
  std::vector<uint32_t> subjects_;
  size_t answered_ = 0;
  size_t asked_ = 0;
  std::vector<uint32_t> may_exist_;
  std::vector<std::string_view> words_;
};

}  // namespace gimbal::transfer
