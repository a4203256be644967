#pragma once

// For tests and the fuzzer: a node with one connection, no peers, and a std::map for a store.

#include <map>
#include <string>
#include <utility>

#include "base/check.h"
#include "command/command.h"

namespace gimbal {

class FakeNode : public NodeView, private Transaction {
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
    const Route route = Commands::Resolve(args, reply);
    if (route.command == nullptr) return out;
    if (!route.slot) {
      commands_.RunOnNode(*route.command, args, client, out);
      return out;
    }
    Commands::RunOnSlot(*route.command, args, *this, reply);
    if (std::exchange(wrote_, false)) {
      CHECK(route.writes && (out.front() != '-' || out.starts_with("-CONFLICT")));
      ++commits;
    }
    replaced_.clear();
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

  NodeId Self() const override { return {server.id, 0}; }
  const ServerInfo& Server() const override { return server; }
  const ClusterMap& Map() const override { return map; }
  NodeFacts Facts() const override { return {.keys = records_.size()}; }
  std::optional<uint64_t> DigestOf(Slot slot) const override {
    return slot % 2 == 0 ? std::optional<uint64_t>(slot) : std::nullopt;
  }

  std::optional<Record> Get(const Key& key) override {
    ++reads;
    const auto found = records_.find({key.space, std::string(key.bytes)});
    if (found == records_.end() || found->second.record.ExpiredAt(now)) return std::nullopt;
    return found->second.record;
  }

  void Put(const Key& key, ValueType type, std::string_view value, WallMs expires_at) override {
    CHECK(key.bytes.size() <= kKeyBytesMax && value.size() <= kValueBytesMax);
    Delete(key);
    auto& [name, stored] = *records_.try_emplace({key.space, std::string(key.bytes)}).first;
    stored.value = value;
    stored.record = {{name.second, key.space}, stored.value, WriteVersion(), type, expires_at};
  }

  void Delete(const Key& key) override {
    wrote_ = true;
    replaced_.push_back(records_.extract({key.space, std::string(key.bytes)}));
  }

  Version WriteVersion() const override { return Version{static_cast<uint64_t>(commits) + 1}; }
  WallMs Now() const override { return now; }

  Commands commands_{*this};
  Records records_;
  // Views must last until the transaction ends.
  std::vector<Records::node_type> replaced_;
  bool wrote_ = false;
};

}  // namespace gimbal
