#include "check/workload/workload.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include <filesystem>
#include <map>
#include <set>

#include "check/judge/judge.h"
#include "check/record/recording.h"

namespace gimbal::check {
namespace {

enum class Bug { kNone, kStaleRead, kDroppedWrite, kVersionReused, kOnceForgotten, kTornMSet };

// A store that shares nothing with the judge's model, and that now and then has a bug.
class ToyStore {
 public:
  explicit ToyStore(Bug bug) : bug_(bug) {}

  std::string Execute(const std::vector<std::string>& words, Instant now) {
    words_ = words;
    now_ = now;
    if (!Option("ONCE")) return Run();
    std::string& outcome = outcomes_[words.back()];
    if (outcome.empty() || Has(Bug::kOnceForgotten)) outcome = Run();
    return outcome;
  }

 private:
  struct Record {
    std::optional<std::string> value;
    std::optional<std::string> previous;
    uint64_t version = 0;
    Instant expires = Instant::max();
  };

  bool Has(Bug bug) { return bug == bug_ && random_() % 8 == 0; }

  // The number after the option, or 1 if there is none.
  std::optional<uint64_t> Option(std::string_view name) const {
    const auto word = std::ranges::find(words_, name);
    if (word == words_.end()) return std::nullopt;
    return name.size() == 2 && name != "PX" ? 1 : std::stoull(word[1]);
  }

  static std::string Bulk(const std::optional<std::string>& text) {
    return text ? fmt::format("${}\r\n{}\r\n", text->size(), *text) : "$-1\r\n";
  }
  static std::string Integer(uint64_t number) { return fmt::format(":{}\r\n", number); }

  uint64_t Write(Record& record, std::optional<std::string> value) {
    if (Has(Bug::kDroppedWrite)) return ++version_;
    const bool reuse = record.version != 0 && Has(Bug::kVersionReused);
    record = {std::move(value), record.value, reuse ? record.version : ++version_};
    if (const auto ttl = Option("PX")) record.expires = now_ + 1ms * *ttl;
    return record.version;
  }

  std::string Run() {
    const std::string& verb = words_[0];
    Record& record = records_[words_[1]];
    if (record.expires <= now_) record.value.reset();
    if (verb == "GET") return Bulk(Has(Bug::kStaleRead) ? record.previous : record.value);
    if (verb == "GETV") {
      return record.value ? "*2\r\n" + Bulk(record.value) + Integer(record.version) : Bulk({});
    }
    if (verb == "MGET") {
      return "*3\r\n" + Bulk(record.value) + Bulk(records_[words_[2]].value) +
             Bulk(records_[words_[3]].value);
    }
    if (verb == "MSET") {
      for (size_t i = Has(Bug::kTornMSet) ? 3 : 1; i < words_.size(); i += 2) {
        Write(records_[words_[i]], words_[i + 1]);
      }
      return "+OK\r\n";
    }
    if (verb != "INCR") return SetOrDelete(record);
    const uint64_t count = std::stoull(record.value.value_or("0")) + 1;
    Write(record, std::to_string(count));
    return Integer(count);
  }

  std::string SetOrDelete(Record& record) {
    const bool versioned = words_[0].ends_with('V');
    const uint64_t current = record.value ? record.version : 0;
    if (Option("IFVERSION").value_or(current) != current || Option(current ? "NX" : "XX")) {
      return versioned ? fmt::format("-CONFLICT {}\r\n", current) : Bulk({});
    }
    if (words_[0].starts_with("SET")) {
      const uint64_t version = Write(record, words_[2]);
      return versioned ? Integer(version) : "+OK\r\n";
    }
    if (current == 0) return Integer(0);
    const uint64_t version = Write(record, std::nullopt);
    return Integer(versioned ? version : 1);
  }

  const Bug bug_;
  std::mt19937 random_;
  std::vector<std::string> words_;
  Instant now_;
  uint64_t version_ = 0;
  std::map<std::string, Record> records_;
  std::map<std::string, std::string> outcomes_;
};

// Delays every message, and loses some: a lost request may still arrive, much later.
std::vector<Operation> Exercise(uint64_t seed, Bug bug, int requests = 2000) {
  Workload workload({.seed = seed, .hot_keys = 6});
  ToyStore store(bug);
  std::mt19937_64 random(seed);
  std::multimap<Instant, std::function<void()>> events;
  std::vector<Operation> history;
  for (Instant now{}; requests > 0 || workload.KeysLeftToReadBack() > 0; now += 200us) {
    for (; !events.empty() && events.begin()->first <= now; events.erase(events.begin())) {
      events.begin()->second();
    }
    if (--requests == 0) workload.StartReadBack();
    const std::optional<Request> request = workload.Next(now);
    if (!request) continue;
    const auto later = [&](Duration most, auto event) {
      events.emplace(now + Duration(random() % most.count()), event);
    };
    if (random() % 30 == 0) {
      history.push_back(workload.OnNoReply(*request, 1, now));
      if (random() % 2) {
        later(100ms, [&, request] { store.Execute(request->commands.front(), now); });
      }
      continue;
    }
    later(3ms, [&, later, request] {
      later(3ms, [&, request, reply = store.Execute(request->commands.front(), now)] {
        history.push_back(workload.OnReply(*request, 1, reply, now));
      });
    });
  }
  return history;
}

TEST(Workload, SoundStorePasses) {
  for (uint64_t seed = 0; seed < 200; ++seed) {
    const Verdict verdict = Judge(Exercise(seed, Bug::kNone), {.expiry_slack = 0ms});
    ASSERT_TRUE(verdict.Passed()) << "seed " << seed << ": " << Describe(verdict);
    ASSERT_GT(verdict.acknowledged_writes, 400);
  }
}

TEST(Workload, ExposesEachBug) {
  for (const auto& [bug, promise] : {std::pair{Bug::kStaleRead, Promise::kLinearizable},
                                     {Bug::kDroppedWrite, Promise::kDurable},
                                     {Bug::kVersionReused, Promise::kVersionsRise},
                                     {Bug::kOnceForgotten, Promise::kAtMostOnce},
                                     {Bug::kTornMSet, Promise::kAtomicGroups}}) {
    EXPECT_GT(Judge(Exercise(1, bug)).Count(promise), 0) << NameOf(promise);
  }
}

TEST(Workload, KeepsToItsSlots) {
  Workload workload({.slots = {100, 600}});
  for (int i = 0; i < 1000; ++i) {
    const Slot slot = SlotOfKey(workload.Next({})->commands[0][1]);
    ASSERT_TRUE(slot >= 100 && slot <= 600) << slot;
  }
}

TEST(Workload, KeysThatAreLostDoNotKeepOthersFromBeingReadBack) {
  Workload workload({});
  Instant now{};
  for (int i = 0; i < 2000; ++i) workload.OnNotSent(*workload.Next(now), 1, now);
  workload.StartReadBack();
  std::set<KeyId> tried;
  // Each refusal takes so long that its retry is due before the next request.
  for (size_t i = 0; i < workload.KeysLeftToReadBack(); ++i) {
    const Request request = *workload.Next(now += 100ms);
    tried.insert(workload.OnReply(request, 1, "-CLUSTERDOWN lost\r\n", now).key);
  }
  EXPECT_EQ(tried.size(), workload.KeysLeftToReadBack());
}

TEST(Workload, GoesOnAskingForAKeyThatFailedUntilItIsServed) {
  Workload workload({});
  const Instant now{};
  Request read = *workload.Next(now);
  while (read.op.verb != Verb::kGet) read = *workload.Next(now);
  EXPECT_TRUE(workload.Probes(now + 10ms).empty());
  workload.OnReply(read, 1, "-TRYAGAIN 10 no owner\r\n", now + 10ms);
  for (const char* reply : {"-TRYAGAIN 10 no owner\r\n", "$-1\r\n"}) {
    const std::vector<Request> probes = workload.Probes(now + 20ms);
    ASSERT_EQ(probes.size(), 1);
    EXPECT_TRUE(probes[0].op.key == read.op.key && probes[0].op.IsRead());
    workload.OnReply(probes[0], 1, reply, now + 20ms);
  }
  EXPECT_TRUE(workload.Probes(now + 30ms).empty());
}

TEST(Workload, ProbesShowAnOutageThatOneHeldRequestMet) {
  const Instant end = Instant{} + 2500ms;
  Workload workload({.plain = true});
  std::vector<Operation> history;
  Request read = *workload.Next({});
  for (; read.op.verb != Verb::kGet; read = *workload.Next({}))
    workload.OnReply(read, 1, "+OK\r\n", {});
  std::vector<Request> held{read};
  for (Instant now{}; now < end + 1s; now += 100ms) {
    Operation neighbour{.invoked = now, .completed = now, .key = 1};
    neighbour.slot = read.op.slot ^ 1;
    neighbour.verb = Verb::kGet;
    neighbour.outcome = Outcome::kOk;
    history.push_back(neighbour);
    if (now.time_since_epoch() % 200ms == 0ms) {
      for (const Request& probe : workload.Probes(now)) {
        if (probe.op.key == read.op.key && probe.op.IsRead()) held.push_back(probe);
      }
    }
    std::erase_if(held, [&](const Request& request) {
      if (now < end && now < request.op.invoked + 1400ms) return false;
      history.push_back(
          workload.OnReply(request, 1, now < end ? "-TRYAGAIN 10 held\r\n" : "$-1\r\n", now));
      return true;
    });
  }
  const Duration measured = Judge(history).reads_unavailable[read.op.slot / kSlotsPerRange].length;
  EXPECT_GT(measured, 2s);
  EXPECT_LE(measured, 2500ms);
}

TEST(Recording, IsRefusedOnceItHasLostItsEnd) {
  const std::vector<std::string> paths = {fmt::format("{}short-{}", testing::TempDir(), getpid())};
  auto writer = RecordingWriter::Create(paths[0], {}, false);
  for (const Operation& op : Exercise(1, Bug::kNone)) writer->Add(op);
  ASSERT_TRUE(writer->Finish().ok());
  EXPECT_TRUE(JudgeRecordings(paths, {}).ok());
  const uintmax_t size = std::filesystem::file_size(paths[0]);
  for (const size_t lost : {size_t{1}, sizeof(Operation)}) {
    std::filesystem::resize_file(paths[0], size - lost);
    EXPECT_FALSE(JudgeRecordings(paths, {}).ok()) << lost;
  }
  std::filesystem::remove(paths[0]);
}

TEST(Recording, IsJudgedInPartsAsItWouldBeWholeOnceFinished) {
  const std::vector<Operation> history = Exercise(1, Bug::kStaleRead);
  const std::vector<std::string> paths = {
      fmt::format("{}recording-{}", testing::TempDir(), getpid())};
  auto writer = RecordingWriter::Create(paths[0], {}, false);
  ASSERT_TRUE(writer.ok());
  for (const Operation& op : history) writer->Add(op);
  EXPECT_FALSE(JudgeRecordings(paths, {}).ok());
  ASSERT_TRUE(writer->Finish().ok());

  const absl::StatusOr<Verdict> in_parts = JudgeRecordings(paths, {}, 100);
  std::filesystem::remove(paths[0]);
  ASSERT_TRUE(in_parts.ok());
  EXPECT_EQ(in_parts->operations, history.size());
  EXPECT_EQ(in_parts->violations, Judge(history).violations);
}

}  // namespace
}  // namespace gimbal::check
