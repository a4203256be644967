#include "check/record/recorder.h"

#include <algorithm>
#include <optional>

#include "check/record/connections.h"
#include "check/record/library_link.h"
#include "check/record/routes.h"

namespace gimbal::check {
namespace {

// Longer than the 2 s within which a server must answer, so that a breach shows as one.
constexpr Duration kPatience = 3s;
constexpr Duration kRefreshMapEvery = 25ms;
constexpr Duration kFirstMapWithin = 5s;
// Requests leave in bursts this far apart, which makes them collide on the hot keys.
constexpr Duration kTurn = 2ms;
// After a stall of the recorder's own, the requests that it missed are dropped, not sent at once.
constexpr Duration kBacklogMax = 50ms;
// Often enough for the judge to take a slot's failures for one outage.
constexpr Duration kProbeEvery = 200ms;
constexpr size_t kReadBackInFlightMax = 256;
constexpr Duration kReadBackStallMax = 10s;
constexpr int kOdditiesShownMax = 5;

class Recorder {
 public:
  Recorder(const RecorderOptions& options, const RecorderHooks& hooks)
      : options_(options),
        hooks_(hooks),
        workload_(options.workload),
        routes_(options.cluster, options.workload.seed + options.workload.recorder),
        random_(options.workload.seed),
        connections_(loop_, options.login, kPatience) {
    if (options.through_library) library_.emplace(loop_, options.cluster, options.login);
    if (options.wall_clock) {
      clock_offset_ =
          std::chrono::system_clock::now().time_since_epoch() - loop_.Now().time_since_epoch();
    }
  }

  absl::Status Run() {
    for (const Instant end = Now() + kFirstMapWithin; !routes_.HasMap(); Turn()) {
      if (Now() > end) return absl::UnavailableError("no server answered CLUSTER SLOTS");
    }
    hooks_.announce("recording");
    Load();
    Drain();
    hooks_.announce("reading back");
    ReadBack();
    Drain();
    return absl::OkStatus();
  }

 private:
  Instant Now() const { return loop_.Now() + clock_offset_; }

  void Load() {
    const Duration gap(static_cast<int64_t>(1e9 / options_.rate));
    Instant due = Now();
    Instant probe_at = due;
    for (const Instant end = due + options_.length; due < end && !hooks_.interrupted();) {
      const Instant now = Now();
      for (due = std::max(due, now - kBacklogMax); due <= now; due += gap) {
        Send(*workload_.Next(Now()), random_() % 100 < options_.stale_percent);
      }
      if (now >= probe_at) {
        probe_at = now + kProbeEvery;
        for (Request& probe : workload_.Probes(Now())) Send(std::move(probe), false);
      }
      Turn();  // However long the burst took, or a busy recorder would send and never read.
      while (Now() < now + kTurn) Turn();
    }
  }

  void ReadBack() {
    workload_.StartReadBack();
    size_t left = workload_.KeysLeftToReadBack();
    for (Instant end = Now() + kReadBackStallMax; left > 0 && Now() < end; Turn()) {
      while (in_flight_ < kReadBackInFlightMax) {
        std::optional<Request> request = workload_.Next(Now());
        if (!request) break;
        Send(*std::move(request), false);
      }
      const size_t before = std::exchange(left, workload_.KeysLeftToReadBack());
      if (left < before) end = Now() + kReadBackStallMax;
    }
  }

  void Drain() {
    while (in_flight_ > 0) Turn();
  }

  void Turn() {
    if (Now() >= refresh_at_) RefreshMap();
    // Every ready socket is read now: an answer left in its socket would count against the server.
    do {
      if (library_) library_->Poll();
      const Duration wait = library_ ? library_->client().NextTimeout() : kTurn;
      loop_.Poll(loop_.Now() + std::min(wait, kTurn / 2));
    } while (loop_.Behind());
    connections_.Sweep();
  }

  void RefreshMap() {
    refresh_at_ = Now() + kRefreshMapEvery;
    for (const Command& command : {Command{"CLUSTER", "SLOTS"}, Command{"GIMBAL", "MAP"}}) {
      const Endpoint to = routes_.Anyone();
      connections_.Send(
          to, false, {}, std::span(&command, 1),
          [this, to](Connections::Fate fate, Connections::Place, std::string_view reply) {
            if (fate != Connections::Fate::kReplied && !routes_.HasMap())
              connections_.TryNextAddress(to);
            routes_.Learn(reply, Now());
          });
      if (!routes_.HasMap()) break;
    }
  }

  void Send(Request request, bool stale) {
    if (library_) return SendThroughLibrary(std::move(request));
    const Endpoint& to = routes_.Choose(request.op.slot, request.any_member, stale);
    const auto [id, is_new] = ids_.try_emplace(to);
    if (is_new) id->second = IdOf(to).value_or(0);
    const bool read_only = request.any_member;
    const std::vector<Command> commands = std::move(request.commands);
    const KeyId key = request.op.key;
    ++in_flight_;
    connections_.Send(to, read_only, key, commands,
                      std::bind_front(&Recorder::OnEnded, this, std::move(request), id->second));
  }

  // The library hides which server answered, and promises no order.
  void SendThroughLibrary(Request request) {
    const Command command = std::move(request.commands.front());
    ++in_flight_;
    library_->Send(command, std::bind_front(&Recorder::OnEnded, this, std::move(request), 0,
                                            Connections::Fate::kReplied, Connections::Place{}));
  }

  void OnEnded(const Request& request, EndpointId id, Connections::Fate fate,
               Connections::Place place, std::string_view reply) {
    using enum Connections::Fate;
    --in_flight_;
    Operation op = fate == kReplied   ? workload_.OnReply(request, id, reply, Now())
                   : fate == kNoReply ? workload_.OnNoReply(request, id, Now())
                                      : workload_.OnNotSent(request, id, Now());
    op.connection = place.connection;
    op.position = place.position;
    if (op.outcome == Outcome::kMoved) routes_.LearnMoved(op.slot, reply);
    // A recording keeps no text, and these are the replies that somebody will want to read.
    if ((op.outcome == Outcome::kMalformed || op.outcome == Outcome::kRefused) && oddities_left_) {
      --oddities_left_;
      hooks_.announce(Describe(op, {}) + ": " + std::string(reply.substr(0, 200)));
    }
    hooks_.record(op);
  }

  const RecorderOptions& options_;
  const RecorderHooks& hooks_;
  EventLoop loop_;
  Workload workload_;
  Routes routes_;
  std::mt19937_64 random_;
  Connections connections_;
  std::optional<LibraryLink> library_;
  std::map<Endpoint, EndpointId> ids_;
  Duration clock_offset_{0};
  Instant refresh_at_{};
  size_t in_flight_ = 0;
  int oddities_left_ = kOdditiesShownMax;
};

}  // namespace

absl::Status Record(const RecorderOptions& options, const RecorderHooks& hooks) {
  return Recorder(options, hooks).Run();
}

}  // namespace gimbal::check
