#pragma once

// For tests and the fuzzer: a node with one connection, no peers, and a std::map for a store.

#include <algorithm>
#include <map>
#include <string>
#include <utility>
#include <vector>

#include "base/check.h"
#include "command/collection/head.h"
#include "command/collection/upkeep.h"
#include "command/command.h"
#include "command/data/handlers.h"
#include "command/table.h"
#include "store/record/encoding.h"
#include "tablet/slots/deletion_counts.h"

namespace gimbal {

class FakeNode : public NodeView, private Transaction {
  Commands commands_{*this};

 public:
  ServerInfo server{.id = ServerId{1}, .name = "s1", .host = "h1", .port = 7000};
  ClusterMap map;
  ClientState client;
  WallMs now = 1'000'000;
  // Only scripts read it. Unless a test supplies another, it stands still.
  const Clock* script_clock = &stopped_clock_;
  // Calls to Transaction::Get(), and transactions that wrote.
  int reads = 0;
  int commits = 0;
  Epoch recovered{};
  // Of the values that the last transaction wrote.
  size_t bytes_written = 0;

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

  Commands& commands() { return commands_; }

  // An inline command.
  std::string operator()(std::string_view line) { return Receive(std::string(line) + "\n"); }

  // Does what a shard does in the background for collections, until there is nothing left to do.
  void ReviewCollections() {
    for (int commits_before = -1; std::exchange(commits_before, commits) != commits;) {
      std::vector<CollectionId> ids;
      for (const auto& [name, stored] : records_) {
        if (const auto id = IdInKeyOf(PageNumber::kAnchor, stored.record.key)) ids.push_back(*id);
      }
      for (const CollectionId& id : ids) {
        meter() = WorkMeter();
        collection::Review(id, *this);
        commits += undo_.empty() ? 0 : 1;
        undo_.clear();
      }
    }
    written_bytes_ = 0;
  }

  // Stores a hash of `fields` fields as one record, whatever its size, as older programs did.
  void LoadFlatHash(std::string_view key, int fields) {
    std::string value;
    for (int i = 0; i < fields; ++i) collection::AppendPair({std::to_string(i), "7"}, value);
    std::string run;
    AppendRecord({{key}, value, Version{1}, ValueType::kHash}, run);
    CHECK(Run(std::vector<std::string_view>{"slotload", key, "replace", run}) == ":1\r\n");
  }

  // The keys of the records of collections' pages, in order.
  std::vector<std::string> PageKeys() const {
    std::vector<std::string> keys;
    for (const auto& [name, stored] : records_) {
      if (name.first == KeySpace::kPage && !stored.record.ExpiredAt(now))
        keys.push_back(name.second);
    }
    return keys;
  }
  std::optional<Record> FindStored(const Key& key) { return DoGet(key, {}); }
  void LosePage(const std::string& key) { records_.erase({KeySpace::kPage, key}); }

 private:
  struct StoppedClock final : Clock {
    Instant Now() const override { return {}; }
    WallMs WallNow() const override { return 1'000'250; }
  } stopped_clock_;

  struct Stored {
    std::string value;
    Record record;
  };
  using Records = std::map<std::pair<KeySpace, std::string>, Stored>;

  void RunOnSlot(const Route& route, Args args, Reply& reply) {
    slot_ = *route.slot;
    Commands::RunOnSlot(route, args, *this, reply);
    if (!undo_.empty()) {
      // A read of a hash writes only if it meets a field that has expired.
      CHECK(route.writes || HasFieldDeadlines());
      CHECK(!reply.Written().starts_with('-') || reply.Written().starts_with("-CONFLICT") ||
            IsScript(args));
      ++commits;
    }
    undo_.clear();
    bytes_written = std::exchange(written_bytes_, 0);
  }

  static bool IsScript(Args args) {
    const Carries carries = FindCommand(args[0])->carries;
    return carries == Carries::kOneRequest ? IsScript(args.subspan(kOnceWords))
                                           : carries == Carries::kScript;
  }

  bool HasFieldDeadlines() const {
    return std::ranges::any_of(undo_, [](const auto& write) {
      const auto head =
          write.second ? collection::HeadOf(write.second.mapped().record) : std::nullopt;
      return head && head->has_field_deadlines;
    });
  }

  NodeId Self() const override { return {server.id, 0}; }
  const ServerInfo& Server() const override { return server; }
  const ClusterMap& Map() const override { return map; }
  NodeFacts Facts() const override { return {.keys = records_.size()}; }
  Instant MonotonicNow() const override { return Instant(now * 1ms); }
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
  DiskCount CountDisks(Slot last_slot, Version /*after*/, Version version) override {
    return {version, last_slot, 0};
  }
  size_t CountKeysOfSlot() override {
    return std::ranges::count_if(records_, [&](const auto& entry) {
      return entry.first.first == KeySpace::kUser && SlotOfKey(entry.first.second) == slot_;
    });
  }
  uint32_t ScanPositionOf(const Key& key) const override { return IndexHashOf({}, key); }

  void DoPut(const Key& key, ValueType type, std::string_view value, WallMs expires_at,
             Growth /*growth*/) override {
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

  void DiscardWrites() override { RollBackTo(0); }
  size_t Savepoint() const override { return undo_.size(); }

  void RollBackTo(size_t savepoint) override {
    for (; undo_.size() > savepoint; undo_.pop_back()) {
      records_.erase(undo_.back().first);
      records_.insert(std::move(undo_.back().second));
    }
  }

  Version WriteVersion() const override {
    return Version{static_cast<uint64_t>(StartOf(recovered)) + static_cast<uint64_t>(commits) + 1};
  }
  Epoch LastRecovery() const override { return recovered; }
  WallMs Now() const override { return now; }
  const Clock& clock() const override { return *script_clock; }

  Records records_;
  DeletionCounts deletions_;
  Slot slot_ = 0;
  // What each write replaced, which also keeps views alive until the transaction ends.
  std::vector<std::pair<Records::key_type, Records::node_type>> undo_;
  size_t written_bytes_ = 0;
};

}  // namespace gimbal
