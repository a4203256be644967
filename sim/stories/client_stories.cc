// The real client applies a write once, and tells the truth about it, whatever it loses on the way.

#include <algorithm>

#include "base/once.h"
#include "client/resp_writer.h"
#include "sim/clients/library.h"
#include "sim/stories/stories.h"
#include "transfer/cluster/courier.h"

namespace gimbal::sim {
namespace {

// A program whose connections are open, and that makes one call at a time.
class Caller {
 public:
  Caller(Story& s, Duration timeout)
      : s_(s), library_(s.world, s.cluster, s.world.network.AddHost(), {.timeout = timeout}) {
    s.RunFor(100ms);
  }

  ClientProcess& process() { return library_.process; }

  void Begin(std::string_view line) {
    const Command command = Story::Parse(line);
    const std::vector<std::string_view> words(command.begin(), command.end());
    outcome_.reset();
    Expect(library_.client.Call(
               words, [this](const client::Result& result) { outcome_ = result.outcome; }),
           "the client has no room");
    library_.process.Wake();
  }

  // The owner applies it, and then crashes before the client has heard of that.
  void BeginAndLoseTheReply(std::string_view line) {
    const NodeId owner = s_.tablet().Owner();
    s_.world.network.Cut(NumberOf(owner), process().host());
    Begin(line);
    s_.RunFor(10ms);
    s_.See("GET k", "1");
    s_.Crash(owner);
  }

  void FindTheConnectionReset() {
    Expect(library_.client.Delete(KeyIn(Story::kSlot, "other"), [](const client::Result&) {}),
           "the client has no room");
    library_.process.Wake();
  }

  void See(client::Outcome expected) {
    Expect(s_.RunUntil([&] { return outcome_.has_value(); }, kRecoveryBound),
           "the call has not ended");
    Expect(outcome_ == expected, "the outcome is {}", static_cast<int>(*outcome_));
  }

 private:
  Story& s_;
  Library library_;
  std::optional<client::Outcome> outcome_;
};

// Such as `gimbal import`, with its connections open.
class Tool final : transfer::Errand {
 public:
  explicit Tool(Story& s)
      : Errand(Access::kWrites),
        process_(s.world, s.world.network.AddHost(), DialerOf(s.cluster)),
        courier_(
            {.seeds = {*Endpoint::Parse(SeedsOf(s.cluster).front())}, .environment = &process_}) {
    Expect(Run("SET other 1", client::Repeats::kByName).ok(), "the tool does not work");
  }

  Host host() const { return process_.host(); }

  absl::Status Run(std::string_view line, client::Repeats repeats) {
    unsent_ = Story::Parse(line);
    repeats_ = repeats;
    return courier_.Deliver(std::array{Story::kSlot}, *this);
  }

 private:
  absl::StatusOr<bool> MakeJob(Slot /*slot*/, size_t /*cost*/, transfer::Job& job) override {
    job.words.assign(unsent_.begin(), unsent_.end());
    job.repeats = repeats_;
    return !unsent_.empty();
  }
  absl::Status OnReply(Slot /*slot*/, const RespValue& /*reply*/) override {
    unsent_.clear();
    return absl::OkStatus();
  }

  std::vector<std::string> unsent_;
  client::Repeats repeats_{};
  ClientProcess process_;
  transfer::Courier courier_;
};

void TheClientRepeatsAWriteUnderItsName(Story& s) {
  Caller caller(s, 3s);
  caller.BeginAndLoseTheReply("INCR k");
  caller.See(client::Outcome::kOk);
  s.See("GET k", "1");
}

void AClientThatHasLostAnAttemptIsUncertain(Story& s) {
  Caller caller(s, 100ms);
  const Tablet before = s.tablet();
  // No other server can tell it the outcome.
  for (ServerNumber other = 0; other < s.cluster.shape().servers; ++other) {
    if (other != NumberOf(before.Owner())) s.world.network.Cut(caller.process().host(), other);
  }
  caller.BeginAndLoseTheReply("INCR k");
  s.cluster.StartServer(NumberOf(before.Owner()));
  caller.FindTheConnectionReset();
  s.RunFor(1ms);
  s.Crash(before.Owner());
  caller.See(client::Outcome::kUncertain);
  s.AwaitEpochAfter(before.epoch);
  s.See("GET k", "1");
}

void AFrozenClientsRepeatKeepsItsDate(Story& s) {
  s.traffic.Hush();
  Caller caller(s, 3s);
  caller.BeginAndLoseTheReply("INCR k");
  caller.process().Freeze(Process::Counter::kStandsStill);
  s.RunFor(once::kLifetime + 20s);
  caller.process().Resume();
  s.RunFor(3s);
  s.See("GET k", "1");
  caller.See(client::Outcome::kUncertain);
}

void AWriteThatTheClientHasGivenUpExpires(Story& s) {
  Caller caller(s, 100ms);
  s.world.network.Slow(caller.process().host(), NumberOf(s.tablet().Owner()),
                       once::kLatenessMax + 200ms);
  caller.Begin("SET k late");
  caller.See(client::Outcome::kUncertain);
  s.RunFor(once::kLatenessMax);
  s.See("SET k next", "+OK");
  s.RunFor(1s);
  s.See("GET k", "next");
}

void AToolRepeatsNoWriteWithoutAName(Story& s) {
  Tool tool(s);
  const NodeId owner = s.tablet().Owner();
  s.world.network.Cut(NumberOf(owner), tool.host());
  s.world.scheduler.After(10ms, [&s, owner] { s.Crash(owner); });
  Expect(!tool.Run("INCR k", client::Repeats::kNever).ok(), "the tool has gone on");
  s.RunFor(kRecoveryBound);
  s.See("GET k", "1");
}

// The slot leaves while the first attempt is on its way, and comes back.
void AToolsLateAttemptUndoesNothing(Story& s) {
  Tool tool(s);
  const ServerNumber home = NumberOf(s.tablet().Owner());
  s.world.network.Slow(tool.host(), home, 4s);
  s.OrderMove({.slots = Story::kSlots, .to = NameOf(NumberOf(s.tablet().members[1]))});
  Expect(tool.Run("DEL k", client::Repeats::kHarmlessly).ok(), "the tool has failed");
  s.MoveTo(home);
  s.See("SET k later", "+OK");
  s.RunFor(4s);
  s.See("GET k", "later");
}

// Keeps the results of a client that carries many requests, in the order in which they come.
class Carrier {
 public:
  explicit Carrier(Story& s)
      : s_(s), library_(s.world, s.cluster, s.world.network.AddHost(), {.carries_many = true}) {
    s.RunFor(100ms);
  }

  Host host() { return library_.process.host(); }

  void Begin(std::string_view line) {
    const Command command = Story::Parse(line);
    const std::vector<std::string_view> words(command.begin(), command.end());
    const auto done = [this](const client::Result& result) {
      results_.push_back(fmt::format("{}{}{}", result.error, result.value, result.integer));
    };
    Expect(words[0] == "GET" ? library_.client.SharedRead(Story::kSlot, words, done)
                             : library_.client.Call(words, done),
           "the client has no room");
    library_.process.Wake();
  }

  // Each is its value, followed by its integer.
  std::vector<std::string> Results() {
    Expect(s_.RunUntil([&] { return library_.client.unfinished() == 0; }, kRecoveryBound),
           "a call has not ended");
    return std::exchange(results_, {});
  }

 private:
  Story& s_;
  Library library_;
  std::vector<std::string> results_;
};

void AReadSharesNoFetchThatHasLeft(Story& s) {
  Carrier carrier(s);
  s.See("SET k old", "+OK");
  for (ServerNumber server = 0; server < s.cluster.shape().servers; ++server)
    s.world.network.Slow(server, carrier.host(), 100ms);
  carrier.Begin("GET k");
  carrier.Begin("GET k");
  s.RunFor(5ms);
  s.Saw("client.shared_a_read");
  s.See("SET k new", "+OK");
  carrier.Begin("GET k");
  Expect(carrier.Results().back() == "new0", "a read has missed a write that had ended");
}

void WritesOnTracksOutlastACrash(Story& s) {
  s.traffic.Hush();
  Carrier carrier(s);
  const NodeId owner = s.tablet().Owner();
  const SlotStore& records =
      *s.cluster.ShardOf(owner).tablets().slots()[Story::kSlot].copy->records;
  const auto outcomes = [&] { return records.IndexSize() - records.RecordCount(); };
  s.RunFor(100ms);
  const size_t before = outcomes();
  for (int i = 0; i < 20; ++i) {
    carrier.Begin("INCR other");
    carrier.Results();
  }
  Expect(outcomes() <= before + 1, "each write has left an outcome");
  s.world.network.Cut(NumberOf(owner), carrier.host());
  carrier.Begin("INCR k");
  carrier.Begin("INCR k");
  s.RunFor(10ms);
  s.Crash(owner);
  std::vector<std::string> results = carrier.Results();
  std::ranges::sort(results);
  Expect(results == std::vector<std::string>{"1", "2"}, "a write has lost its outcome");
  s.See("GET k", "2");
}

void ALateAttemptOnATrackIsRefused(Story& s) {
  const auto write = [&, born = TrueWallTime(s.world)](int number) {
    return fmt::format("ONCE 7 >{}@{} 0 INCR k", once::kPrivateSequencesFrom + number, born);
  };
  s.See(write(1), ":1");
  s.See(write(2), ":2");
  s.MoveTo(NumberOf(s.tablet().members[1]));
  s.See(write(1), "-UNCERTAIN");
  s.Saw("once.refused_behind_its_track");
  s.See(write(2), ":2");
}

}  // namespace

std::vector<Script> ClientStories() {
  return {
      {"the-client-repeats-a-write-under-its-name", TheClientRepeatsAWriteUnderItsName},
      {"a-client-that-has-lost-an-attempt-is-uncertain", AClientThatHasLostAnAttemptIsUncertain},
      {"a-frozen-clients-repeat-keeps-its-date", AFrozenClientsRepeatKeepsItsDate},
      {"a-write-that-the-client-has-given-up-expires", AWriteThatTheClientHasGivenUpExpires},
      {"a-read-shares-no-fetch-that-has-left", AReadSharesNoFetchThatHasLeft},
      {"writes-on-tracks-outlast-a-crash", WritesOnTracksOutlastACrash},
      {"a-late-attempt-on-a-track-is-refused", ALateAttemptOnATrackIsRefused},
      {"a-tool-repeats-no-write-without-a-name", AToolRepeatsNoWriteWithoutAName},
      {"a-tools-late-attempt-undoes-nothing", AToolsLateAttemptUndoesNothing}};
}

}  // namespace gimbal::sim
