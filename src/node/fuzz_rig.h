#pragma once

// What the fuzzers of a whole shard and a whole coordinator share.

#include <algorithm>
#include <cstring>
#include <functional>
#include <map>
#include <utility>

#include "base/check.h"
#include "coordinator/coordinator.h"
#include "wire/codec.h"

namespace gimbal::fuzzing {

inline constexpr uint64_t kServers = 4;

inline ServerInfo Server(uint64_t number) {
  return {.id = ServerId{number}, .name = "s" + std::to_string(number), .memory_budget = 1 << 30};
}

// Time that stands still until it is moved, and a network that loses everything.
struct Surroundings : Clock, Outbox {
  Instant Now() const override { return now; }
  WallMs WallNow() const override { return now.time_since_epoch() / 1ms; }
  void Send(NodeId /*to*/, const Message& /*message*/) override {}

  Instant now{1h};
};

// An active coordinator whose servers have joined, with its tablets laid out.
class ActiveCoordinator : public Surroundings, private MetaStore {
 public:
  ActiveCoordinator() {
    while (!coordinator.admin().ok()) Run(100ms);
    Run(100ms);
    (*coordinator.admin())->Init(kServers, [](const absl::Status& status) { CHECK(status.ok()); });
    Run(100ms);
  }

  void Run(Duration duration) {
    now += duration;
    const ClusterMap& map = coordinator.map();
    for (uint64_t number = 1; number <= kServers; ++number) {
      Report report{++sequence_, Server(number), map.cluster(), map.version()};
      for (const Tablet& tablet : map.tablets()) {
        if (tablet.IsSettled() || !Includes(tablet.members, {ServerId{number}})) continue;
        report.replicas.push_back({{tablet.slots, tablet.epoch}, /*started=*/true});
      }
      coordinator.OnMessage({ServerId{number}}, report);
    }
    coordinator.EndTurn();
    if (call_) std::exchange(call_, nullptr)();
  }

  Coordinator coordinator{{.name = "c1", .seed = 1, .tablets_per_shard = 1}, *this, *this, *this};

 private:
  void Read(const std::string& prefix, ReadDone done) override {
    std::vector<KeyValue> found;
    for (const auto& [key, value] : stored_) {
      if (key.starts_with(prefix)) found.push_back({key, value});
    }
    call_ = [done, found] { done(found); };
  }

  void Commit(const MetaTxn& txn, TxnDone done) override {
    for (const auto& [key, value] : txn.puts) stored_[key] = value;
    call_ = [done] { done(TxnOutcome::kCommitted); };
  }

  std::map<std::string, std::string> stored_;
  std::function<void()> call_;
  uint64_t sequence_ = 0;
};

// Makes values from a fuzzer's bytes. Most numbers come out small, so that they name the servers,
// slots and epochs that exist, which raw bytes would almost never do.
class Inventor {
 public:
  explicit Inventor(std::string_view bytes) : bytes_(bytes) {}

  bool empty() const { return bytes_.empty(); }
  uint8_t Byte() { return empty() ? 0 : Take(1)[0]; }

  // As it would be after the wire, with its views pointing into `wire`.
  std::optional<Message> NextMessage(std::string& wire) {
    Message message;
    Choose(Byte() % std::variant_size_v<Message>, message);
    EncodeMessage(message, wire);
    return DecodeMessage(wire);
  }

 private:
  static constexpr uint8_t kAnyNumber = 255;

  std::string_view Take(size_t count) {
    const std::string_view taken = bytes_.substr(0, count);
    bytes_.remove_prefix(taken.size());
    return taken;
  }

  template <size_t Tag = 0>
  void Choose(size_t tag, Message& message) {
    if constexpr (Tag < std::variant_size_v<Message>) {
      tag == Tag ? Fill(message.emplace<Tag>()) : Choose<Tag + 1>(tag, message);
    }
  }

  template <typename T>
  void Fill(T& value) {
    if constexpr (std::is_same_v<T, bool>) {
      value = Byte() % 2 != 0;
    } else if constexpr (codec::Plain<T>) {
      const uint8_t byte = Byte();
      // The high part makes versions of several epochs.
      uint64_t number = uint64_t{byte} / 16 << 33 | byte % 16;
      if (byte == kAnyNumber) {
        Take(sizeof value).copy(reinterpret_cast<char*>(&number), sizeof value);
      }
      std::memcpy(static_cast<void*>(&value), &number, sizeof value);
    } else if constexpr (codec::Struct<T>) {
      std::apply([&](auto&... field) { (Fill(field), ...); }, value.Fields());
    } else if constexpr (codec::Text<T>) {
      value = Take(Byte());
    } else if constexpr (codec::Optional<T>) {
      if (Byte() % 2 != 0) Fill(value.emplace());
    } else if constexpr (!codec::Retired<T>) {
      for (int count = Byte() % 5; count > 0; --count) Fill(value.emplace_back());
    }
  }

  std::string_view bytes_;
};

}  // namespace gimbal::fuzzing
