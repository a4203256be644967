#pragma once

// For tests and the fuzzer: a node with one connection, no peers, and a std::map for a store.

#include <map>
#include <string>
#include <utility>

#include "base/check.h"
#include "command/command.h"
#include "command/table.h"
#include "tablet/slots/deletion_counts.h"

namespace gimbal {

class FakeNode : public NodeView, private Transaction {
  Commands commands_{*this};

 public:
  ServerInfo server{.id = ServerId{1}, .name = "s1", .host = "h1", .port = 7000};
  ClusterMap map;
  ClientState client;
  WallMs now = 1'000'000;
  // Calls to Transaction::Get(), and transactions that wrote.
  int reads = 0;
  int commits = 0;

  // Returns the replies to all the whole requests in `input`.
  std::string Receive(std::string_view input) {
    std::string out;
    RequestParser parser;
    while (out.size() < kReplyBytesMax && parser.Parse(input) == RequestParser::Status::kRequest) {
      if (!parser.args().empty()) out += Run(parser.args());
    }
    return out;
  }

  std::string Run(Args args) {
    std::string out;
    Reply reply(out, client.protocol);
    const Route route = commands_.Resolve(args, client, reply);
    if (route.slot) {
      RunOnSlot(route, args, reply);
    } else if (route.command != nullptr) {
      commands_.RunOnNode(*route.command, args, client, out);
    }
    for (Procedure::RoundOutcome round; client.procedure;) {
      for (const Slot slot : Commands::NextRound(client, std::exchange(round, {}), out)) {
        Reply error(round.error, client.protocol);
        RunOnSlot({.slot = slot, .writes = true, .procedure = client.procedure.get()}, {}, error);
      }
    }
    return out;
  }

  // Runs a command that is not in the table.
  std::string Run(SlotHandler* handler) {
    std::string out;
    Reply reply(out, client.protocol);
    const Command command{.on_slot = handler};
    RunOnSlot({.command = &command, .slot = 0, .writes = true}, {}, reply);
    return out;
  }

  // An inline command.
  std::string operator()(std::string_view line) { return Receive(std::string(line) + "\n"); }

 private:
  struct Stored {
    std::string value;
    Record record;
  };
  using Records = std::map<std::pair<KeySpace, std::string>, Stored>;

  void RunOnSlot(const Route& route, Args args, Reply& reply) {
    slot_ = *route.slot;
    Commands::RunOnSlot(route, args, *this, reply);
    if (!undo_.empty()) {
      CHECK(route.writes &&
            (!reply.Written().starts_with('-') || reply.Written().starts_with("-CONFLICT")));
      ++commits;
    }
    undo_.clear();
    written_bytes_ = 0;
  }

  NodeId Self() const override { return {server.id, 0}; }
  const ServerInfo& Server() const override { return server; }
  const ClusterMap& Map() const override { return map; }
  NodeFacts Facts() const override { return {.keys = records_.size()}; }
  Instant MonotonicNow() const override { return Instant(now * 1ms); }
  void OnScan() override {}
  std::optional<DigestPart> DigestOf(Slot slot, uint32_t /*hash_from*/) const override {
    return slot % 2 == 0 ? std::optional(DigestPart{slot}) : std::nullopt;
  }

  std::optional<Record> DoGet(const Key& key, Version /*since*/) override {
    ++reads;
    const auto found = records_.find({key.space, std::string(key.bytes)});
    if (found == records_.end() || found->second.record.ExpiredAt(now)) return std::nullopt;
    return found->second.record;
  }

  uint64_t StampOf(const Key& key) override {
    const std::optional<Record> record = Peek(key);
    return record ? static_cast<uint64_t>(record->version) : ~deletions_.Of(key);
  }

  std::optional<uint32_t> Scan(uint32_t hash_from, size_t count,
                               absl::FunctionRef<void(const Record&)> visit) override {
    std::multimap<uint32_t, Record> by_hash;
    for (const auto& [name, stored] : records_) {
      const Record& record = stored.record;
      if (name.first == KeySpace::kUser && SlotOfKey(name.second) == slot_ &&
          !record.ExpiredAt(now)) {
        by_hash.emplace(ScanPositionOf(record.key), record);
      }
    }
    for (auto at = by_hash.lower_bound(hash_from); at != by_hash.end(); ++at) {
      if (count-- == 0) return at->first;
      visit(at->second);
    }
    return std::nullopt;
  }

  KeyCount CountKeysToEndOfTablet(Counted /*counted*/) override {
    return {records_.size(), kAllSlots.last};
  }
  uint32_t ScanPositionOf(const Key& key) const override { return IndexHashOf({}, key); }

  void DoPut(const Key& key, ValueType type, std::string_view value, WallMs expires_at) override {
    CHECK(key.bytes.size() <= kKeyBytesMax && value.size() <= kValueBytesMax);
    DoDelete(key);
    auto& [name, stored] = *records_.try_emplace({key.space, std::string(key.bytes)}).first;
    stored.value = value;
    written_bytes_ += value.size();
    stored.record = {{name.second, key.space}, stored.value, WriteVersion(), type, expires_at};
  }

  void DoDelete(const Key& key) override {
    deletions_.Add(key);
    const Records::key_type name(key.space, key.bytes);
    undo_.emplace_back(name, records_.extract(name));
  }

  size_t WrittenBytes() const override { return written_bytes_; }

  void DiscardWrites() override {
    for (; !undo_.empty(); undo_.pop_back()) {
      records_.erase(undo_.back().first);
      records_.insert(std::move(undo_.back().second));
    }
  }

  Version WriteVersion() const override { return Version{static_cast<uint64_t>(commits) + 1}; }
  WallMs Now() const override { return now; }

  Records records_;
  DeletionCounts deletions_;
  Slot slot_ = 0;
  // What each write replaced, which also keeps views alive until the transaction ends.
  std::vector<std::pair<Records::key_type, Records::node_type>> undo_;
  size_t written_bytes_ = 0;
};

}  // namespace gimbal
