#include "transfer/file/rehearsal.h"

#include <absl/container/flat_hash_map.h>
#include <absl/container/node_hash_map.h>
#include <fmt/format.h>

#include <span>

#include "command/arguments.h"
#include "transfer/file/local_keys.h"

namespace gimbal::transfer {
namespace {

// Copying a larger value would hold its shard up. Only its type is asked for.
constexpr int64_t kFetchedBytesMax = 64 << 10;

struct NamedKey {
  enum class Known : uint8_t { kWholly, kByType, kNot };

  size_t uses = 0;
  // The cluster's, or 0 if that is absent or does not matter.
  int64_t bytes = 0;
  // DUMP's payload, or TYPE's answer.
  std::string fetched;
  Known known = Known::kWholly;
};

// Asks about the keys of one slot, and runs its commands.
class SlotRehearsal {
 public:
  explicit SlotRehearsal(std::string items) : items_(std::move(items)) {
    VisitItems(
        items_, [&](const Record& record) { ++keys_[record.key.bytes].uses; },
        [&](const Command& command, Args args, uint64_t) {
          if (!LocalKeys::CanRun(command)) return;
          const bool replaces = args.size() == 3 && command.name == "set";
          ForEachKey(command, args, [&](std::string_view key, NamedKey& named) {
            if (named.uses++ == 0 && !replaces) to_ask_[kExists].push_back(key);
          });
        });
  }

  std::optional<Courier::Job> NextJob(size_t cost);
  bool OnReply(const RespValue& reply);
  // Returns the line that fails, and why; or line 0.
  std::pair<uint64_t, std::string> Run(LocalKeys& local, bool all_ran_alone);

 private:
  // Most imports are of new keys, and then end after the first.
  enum Question : uint8_t { kExists, kSize, kValue };

  template <typename Visitor>
  void ForEachKey(const Command& command, Args args, Visitor visit) {
    const KeyPositions keys = command.keys;
    for (size_t i = keys.first; i <= keys.LastOf(args); i = keys.After(i)) {
      visit(args[i], keys_[args[i]]);
    }
  }
  static void Seed(std::string_view key, NamedKey& named, LocalKeys& local);
  std::string_view RunOne(const Command& command, Args args, LocalKeys& local, bool all_ran_alone);

  const std::string items_;
  absl::flat_hash_map<std::string_view, NamedKey> keys_;
  std::array<std::vector<std::string_view>, 3> to_ask_;
  Question question_ = kExists;
  std::vector<std::string_view> asked_;
  std::string count_;
};

// All is in a TRANSACT, which the pacing does not take for a client's request.
std::optional<Courier::Job> SlotRehearsal::NextJob(size_t cost) {
  while (to_ask_[question_].empty()) {
    if (question_ == kValue) return std::nullopt;
    question_ = static_cast<Question>(question_ + 1);
  }
  std::vector<std::string_view>& keys = to_ask_[question_];
  Courier::Job job{.words = {"TRANSACT", keys.back(), "0"}, .writes = false};
  for (asked_.clear(); !keys.empty() && job.cost < cost; keys.pop_back()) {
    const std::string_view key = asked_.emplace_back(keys.back());
    job.cost += kCostOfAWord + key.size();
    if (question_ == kSize) {
      job.words.insert(job.words.end(), {"3", "MEMORY", "USAGE", key});
    } else if (question_ == kValue) {
      const int64_t bytes = keys_[key].bytes;
      job.words.insert(job.words.end(), {"2", bytes > kFetchedBytesMax ? "TYPE" : "DUMP", key});
      job.cost += kCostOfARecord + (bytes > kFetchedBytesMax ? 0 : bytes);
    }
  }
  if (question_ == kExists) {
    job.words.insert(job.words.end(), {count_ = std::to_string(asked_.size() + 1), "EXISTS"});
    job.words.insert(job.words.end(), asked_.begin(), asked_.end());
  }
  return job;
}

bool SlotRehearsal::OnReply(const RespValue& reply) {
  if (reply.elements.size() != (question_ == kExists ? 1 : asked_.size())) return false;
  if (question_ == kExists) {
    std::vector<std::string_view>& next = to_ask_[kSize];
    if (reply.elements[0].integer > 0) next.insert(next.end(), asked_.begin(), asked_.end());
    return true;
  }
  for (size_t i = 0; i < asked_.size(); ++i) {
    NamedKey& named = keys_[asked_[i]];
    if (question_ == kValue) {
      named.fetched = reply.elements[i].text;
    } else if (named.bytes = reply.elements[i].integer; named.bytes > 0) {
      to_ask_[kValue].push_back(asked_[i]);
    }
  }
  return true;
}

void SlotRehearsal::Seed(std::string_view key, NamedKey& named, LocalKeys& local) {
  std::vector<std::string_view> words{"RESTORE", key, "0", named.fetched};
  if (named.bytes > kFetchedBytesMax) {
    named.known = NamedKey::Known::kByType;
    if (named.fetched == "string") words = {"SET", key, ""};
    if (named.fetched == "hash") words = {"HSET", key, "", ""};
    if (named.fetched == "set") words = {"SADD", key, ""};
    if (named.fetched == "zset") words = {"ZADD", key, "0", ""};
    if (named.fetched == "list") words = {"RPUSH", key, ""};
  }
  if (!local.Run(*FindCommand(words[0]), words).empty()) named.known = NamedKey::Known::kNot;
}

std::string_view SlotRehearsal::RunOne(const Command& command, Args args, LocalKeys& local,
                                       bool all_ran_alone) {
  using enum NamedKey::Known;
  NamedKey::Known least = kWholly;
  bool is_alone = all_ran_alone;
  ForEachKey(command, args, [&](std::string_view, const NamedKey& named) {
    least = std::max(least, named.known);
    is_alone &= named.uses == 1 && named.bytes == 0;
  });
  if (is_alone) return {};
  const std::string_view error = least == kNot ? "" : local.Run(command, args);
  // Versions here are not the cluster's.
  if (least == kWholly && command.name != "spop" && !error.starts_with("CONFLICT")) return error;
  ForEachKey(command, args, [](std::string_view, NamedKey& named) { named.known = kNot; });
  return error == kWrongType ? error : "";
}

std::pair<uint64_t, std::string> SlotRehearsal::Run(LocalKeys& local, bool all_ran_alone) {
  local.Clear();
  for (auto& [key, named] : keys_) {
    if (named.bytes > 0) Seed(key, named, local);
  }
  std::pair<uint64_t, std::string> failure;
  bool goes_on = true;
  VisitItems(
      items_,
      [&](const Record& record) {
        if (keys_[record.key.bytes].uses > 1) local.Load(record);
      },
      [&](const Command& command, Args args, uint64_t line) {
        goes_on = goes_on && LocalKeys::CanRun(command) && command.carries == Carries::kNothing;
        const std::string_view error = goes_on ? RunOne(command, args, local, all_ran_alone) : "";
        if (error.empty()) return;
        failure = {line, std::string(error)};
        goes_on = false;
      });
  return failure;
}

}  // namespace

absl::Status Rehearse(const CourierOptions& cluster, RecordSink& sink, bool all_ran_alone) {
  absl::node_hash_map<Slot, SlotRehearsal> slots;
  LocalKeys local(LocalKeys::Expiry::kByTheClock);
  std::pair<uint64_t, std::string> first;
  const auto on_reply = [&](Slot slot, const RespValue& reply) {
    return slots.at(slot).OnReply(reply) ? absl::OkStatus()
                                         : absl::InternalError("an unexpected reply to TRANSACT");
  };
  const auto supply = [&](Slot slot, size_t cost) -> absl::StatusOr<std::optional<Courier::Job>> {
    if (!slots.contains(slot)) {
      absl::StatusOr<std::string> items = sink.WaitingItems(slot);
      if (!items.ok()) return items.status();
      slots.try_emplace(slot, *std::move(items));
    }
    if (std::optional<Courier::Job> job = slots.at(slot).NextJob(cost)) return job;
    const auto failure = slots.at(slot).Run(local, all_ran_alone);
    if (failure.first != 0 && (first.first == 0 || failure < first)) first = failure;
    slots.erase(slot);
    return std::nullopt;
  };
  Courier courier(cluster, on_reply, supply);
  for (const Slot slot : sink.WaitingSlots()) courier.Open(slot);
  if (absl::Status asked = courier.Deliver(); !asked.ok() || first.first == 0) return asked;
  return absl::AbortedError(fmt::format("line {}: {}", first.first, first.second));
}

}  // namespace gimbal::transfer
