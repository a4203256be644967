#include "sim/scenario/witness.h"

#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>

#include "client/resp_reader.h"
#include "sim/scenario/checks.h"
#include "sim/world/describe.h"

namespace gimbal::sim {
namespace {

const std::vector<std::string> kStrings{"k0", "k1", "k2", "k3", "trail"};
constexpr const char* kHash = "hash";
constexpr const char* kSortedSet = "zset";
// A few of these make a collection of several pages.
constexpr size_t kElementBytes = 300;
constexpr uint64_t kElements = 16;

// Every write sets this key, and nothing else touches it.
std::string MarkerOf(WriteId id) { return fmt::format("w{}", id); }

std::string_view NameIn(std::string_view key) { return key.substr(key.find('}') + 1); }

std::optional<WriteId> WriteMarkedBy(const Record& record) {
  const std::string_view name = NameIn(record.key.bytes);
  WriteId id = 0;
  if (!name.starts_with('w') || !absl::SimpleAtoi(std::string(name.substr(1)), &id)) return {};
  return id;
}

Command CommandFor(Slot slot, const Effect& effect) {
  const std::vector<std::string> path = absl::StrSplit(effect.name, '/');
  const std::string key = KeyIn(slot, path[0]);
  const bool erases = effect.kind == Effect::Kind::kErase;
  if (effect.kind == Effect::Kind::kAppend) return {"APPEND", key, effect.value};
  if (path.size() == 1) return erases ? Command{"DEL", key} : Command{"SET", key, effect.value};
  if (erases) return {path[0] == kHash ? "HDEL" : "ZREM", key, path[1]};
  if (path[0] == kHash) return {"HSET", key, path[1], effect.value};
  return {"ZADD", key, effect.value, path[1]};
}

void AddElements(std::string_view collection, const RespValue& pairs, SlotContents& contents) {
  for (size_t i = 0; i + 1 < pairs.elements.size(); i += 2) {
    contents[fmt::format("{}/{}", collection, pairs.elements[i].text)] = pairs.elements[i + 1].text;
  }
}

// Adds what a copy or one of its pending entries has, and returns the writes that those are.
std::set<WriteId> AddToStock(std::string_view run, Witness::Stock& stock) {
  const std::string whole(run);
  std::map<Version, WriteId> ids;
  std::vector<Record> records;
  while (const std::optional<Record> record = TakeRecord(run)) {
    if (record->key.space != KeySpace::kUser) continue;
    const std::optional<WriteId> id = WriteMarkedBy(*record);
    if (id) ids[record->version] = *id;
    records.push_back(*record);
  }
  std::set<WriteId> writes;
  for (const Record& record : records) {
    const auto id = ids.find(record.version);
    if (id == ids.end()) continue;
    stock.records[id->second][std::string(record.key.bytes)] = record.version;
    writes.insert(id->second);
  }
  for (const WriteId id : writes) stock.runs[id].push_back(whole);
  return writes;
}

void AddToStock(const SlotState& state, ServerProcess& server, Witness::Stock& stock) {
  for (const Copy* copy = state.copy.get(); copy != nullptr; copy = copy->older.get()) {
    const std::set<WriteId> writes = AddToStock(RecordsIn(*copy->records), stock);
    server.world().trace.Note(
        "slot {} at {}: a copy of epoch {}, ({:x}, {:x}], has the writes {}, and {} pending",
        copy->slot, server.name(), fmt::underlying(copy->installed), fmt::underlying(copy->since),
        fmt::underlying(state.CommitOf(*copy)), fmt::join(writes, " "), copy->pending.size());
    if (copy->IsComplete()) stock.whole_copies.push_back(writes);
    for (const Entry& entry : copy->pending) AddToStock(entry.records, stock);
  }
}

}  // namespace

Witness::Witness(Scenario& scenario, SlotRange slots)
    : scenario_(scenario), slots_(slots), client_(scenario.world, scenario.cluster) {
  for (const Slot slot : slots.Each()) histories_.emplace(slot, slot);
}

// Half only set strings, and so need nothing that a filling member lacks.
std::vector<Effect> Witness::DrawEffects(WriteId id) {
  using enum Effect::Kind;
  Random& random = scenario_.world.random;
  const std::string number = std::to_string(id);
  const auto any_string = [&] { return fmt::format("k{}", random.Below(4)); };
  std::vector<Effect> effects;
  for (int64_t sets = random.Between(1, 2); sets > 0; --sets) {
    effects.push_back({kSet, any_string(), number + std::string(random.Below(100), '.')});
  }
  if (random.Chance(0.5)) return effects;
  if (random.Chance(0.5)) effects.push_back({kAppend, "trail", number + ","});
  if (random.Chance(0.5)) effects.push_back({kErase, any_string()});
  if (random.Chance(0.4)) return effects;

  const bool is_hash = random.Chance(0.5);
  const std::string collection = is_hash ? kHash : kSortedSet;
  if (random.Chance(0.1)) effects.push_back({kErase, collection});
  const std::string padding(kElementBytes, '.');
  for (int64_t changes = random.OneOf({1, 3, 12}); changes > 0; --changes) {
    const std::string name =
        fmt::format("{}/{}{}", collection, random.Below(kElements), is_hash ? "" : padding);
    const std::string value = is_hash ? number + padding : std::to_string(random.Below(1000));
    effects.push_back({random.Chance(0.15) ? kErase : kSet, name, value});
  }
  return effects;
}

void Witness::Transact(NodeId to, bool read_only, const std::vector<Command>& commands,
                       std::function<void(std::string_view)> done) {
  const auto connection = client_.SharedConnection(Address::Of(to), read_only);
  if (!connection) return done("-ERR nothing listens there");
  connection->Call({{"MULTI"}}, [](auto) {});
  for (const Command& command : commands) connection->Call(command, [](auto) {});
  connection->Call({{"EXEC"}}, [done = std::move(done)](auto reply) { done(reply.value_or("")); });
}

Awaited Witness::Send(Slot slot) {
  World& world = scenario_.world;
  SlotHistory& history = histories_.at(slot);
  const std::vector<Effect> effects = DrawEffects(history.size());
  const WriteId id = history.OnSent(effects, world.now());
  std::vector<Command> commands{{"SET", KeyIn(slot, MarkerOf(id)), ""}};
  for (const Effect& effect : effects) commands.push_back(CommandFor(slot, effect));
  const auto answer = std::make_shared<std::optional<std::string>>();
  Transact(scenario_.cluster.TabletOf(slot).Owner(), false, commands,
           [&world, &history, slot, id, answer](std::string_view reply) {
             world.trace.Note("write {} of slot {}: {}", id, slot, Describe(reply.substr(0, 24)));
             if (reply.starts_with('*')) history.OnAcknowledged(id, world.now());
             if (reply.starts_with('-') && !reply.starts_with("-UNCERTAIN")) history.OnRefused(id);
             answer->emplace(reply);
           });
  return answer;
}

bool Witness::Write(Slot slot) { return scenario_.Await(Send(slot)).starts_with('*'); }

void Witness::WriteSome(size_t count) {
  while (count > 0 && Write(AnySlot())) --count;
}

bool Witness::Look(Slot slot) {
  SlotHistory& history = histories_.at(slot);
  const size_t writes = history.size();
  std::vector<Command> commands{{"HGETALL", KeyIn(slot, kHash)},
                                {"ZRANGE", KeyIn(slot, kSortedSet), "0", "-1", "WITHSCORES"},
                                {"ZSCAN", KeyIn(slot, kSortedSet), "0", "COUNT", "1000"}};
  for (const std::string& name : kStrings) commands.push_back({"GET", KeyIn(slot, name)});
  for (WriteId id = 0; id < writes; ++id) commands.push_back({"GETV", KeyIn(slot, MarkerOf(id))});

  SlotView view{scenario_.world.now()};
  const NodeId member = scenario_.world.random.Pick(scenario_.cluster.TabletOf(slot).members);
  const auto answer = std::make_shared<std::optional<std::string>>();
  Transact(member, true, commands, [answer](std::string_view reply) { answer->emplace(reply); });
  const std::string reply = scenario_.Await(answer);
  if (!reply.starts_with('*')) return false;

  RespValue all;
  ReadResp(reply, all);
  for (const RespValue& one : all.elements) {
    Expect(one.type != RespValue::Type::kError, "slot {} is damaged: {}", slot, one.text);
  }
  auto next = all.elements.begin();
  AddElements(kHash, *next++, view.contents);
  SlotContents by_score;
  SlotContents by_member;
  AddElements(kSortedSet, *next++, by_score);
  AddElements(kSortedSet, next++->elements.at(1), by_member);
  Expect(by_score == by_member, "slot {} has a sorted set whose two orders disagree", slot);
  view.contents.merge(by_score);
  for (const std::string& name : kStrings) {
    if (next->type != RespValue::Type::kNil) view.contents[name] = next->text;
    ++next;
  }
  for (WriteId id = 0; id < writes; ++id, ++next) {
    if (next->type == RespValue::Type::kNil) continue;
    const Version version{static_cast<uint64_t>(next->elements.at(1).integer)};
    Expect(view.writes.emplace(version, id).second, "slot {} has two writes of one version", slot);
  }
  scenario_.world.trace.Note("slot {} at {} has the writes {}", slot, Describe(member),
                             fmt::join(view.writes | std::views::values, " "));
  history.OnSeen(view, scenario_.world.now());
  return true;
}

void Witness::LookAtEverySlot() {
  for (const Slot slot : slots_.Each()) scenario_.Await("a whole slot", [&] { return Look(slot); });
}

Witness::Stocks Witness::TakeStock() {
  Stocks stocks;
  for (const Slot slot : slots_.Each()) {
    Stock& stock = stocks[slot];
    for (ServerProcess& server : scenario_.cluster.servers()) {
      for (uint16_t shard = 0; shard < server.info().shards && server.running(); ++shard) {
        AddToStock(server.loop(shard).shard().tablets().slots()[slot], server, stock);
      }
    }
  }
  return stocks;
}

void Witness::NoteSaved(Instant from, Instant to) {
  for (auto& [slot, history] : histories_) history.NoteSaved(from, to);
}

void Witness::NoteLostDisk() {
  for (auto& [slot, history] : histories_) history.NoteLostDisk();
}

void Witness::NoteLoaded() {
  loaded_ = TakeStock();
  for (const auto& [slot, stock] : loaded_) {
    const auto ids = stock.records | std::views::keys;
    histories_.at(slot).NoteLoaded({ids.begin(), ids.end()});
  }
}

void Witness::BeginEra(const Stocks& stocks, Salvage salvage) {
  std::map<std::string, Version> salvaged;
  std::map<std::string, std::string> values;
  while (const std::optional<Record> record = TakeRecord(salvage)) {
    values[std::string(record->key.bytes)] += record->value;
    Version& newest = salvaged[std::string(record->key.bytes)];
    newest = std::max(newest, record->version);
  }
  const auto is_salvaged = [&](const auto& held) { return salvaged[held.first] >= held.second; };
  for (const auto& [slot, stock] : stocks) {
    Holdings holdings{.whole_copies = stock.whole_copies};
    const auto look_for = [&](WriteId id, const Stock& where) {
      // A copy that is filling may have a write's key without the pages that it changed.
      const auto is_left_out = [&](const Effect& set) {
        const std::vector<std::string> path = absl::StrSplit(set.name, '/');
        if (path.size() == 1) return false;
        const std::string key = KeyIn(slot, path[0]);
        const std::string& text = path[0] == kHash ? set.value : path[1];
        const auto has_it = [&](const std::string& run) {
          return absl::StrContains(run, key) && absl::StrContains(run, text);
        };
        return std::ranges::any_of(where.runs.at(id), has_it) &&
               !absl::StrContains(values[key], text);
      };
      if (std::ranges::all_of(where.records.at(id), is_salvaged) &&
          std::ranges::none_of(histories_.at(slot).LastingSetsOf(id), is_left_out)) {
        holdings.salvaged.insert(id);
      }
    };
    for (const WriteId id : stock.records | std::views::keys) {
      holdings.held.insert(id);
      look_for(id, stock);
    }
    for (const WriteId id : loaded_[slot].records | std::views::keys) {
      if (!holdings.held.contains(id)) look_for(id, loaded_[slot]);
    }
    histories_.at(slot).BeginEra(holdings);
  }
}

void Witness::NoteWholeAsOf(SlotRange slots, Instant moment) {
  for (auto& [slot, history] : histories_) {
    if (slots.Contains(slot)) history.NoteWholeAsOf(moment);
  }
}

}  // namespace gimbal::sim
