#include "sim/world/process.h"

#include <algorithm>
#include <utility>

#include "sim/world/describe.h"
#include "sim/world/failure.h"

namespace gimbal::sim {
namespace {

constexpr int64_t kMillion = 1'000'000;
// Two clocks' rates then differ by up to the 2% that promises allow for.
constexpr int64_t kDriftPpmMax = 10'000;
constexpr WallMs kWallOrigin = 1'800'000'000'000;

}  // namespace

Instant EarliestTrueTimeOf(WallMs wall) {
  return Instant((wall - kWallOrigin) * 1ms - 2 * kWallSkewMax);
}

WallMs TrueWallTime(const World& world) {
  return kWallOrigin + (world.now().time_since_epoch() + kWallSkewMax) / 1ms;
}

Process::Process(World& world, Host host, std::string name)
    : world_(world),
      host_(host),
      name_(std::move(name)),
      origin_(world.random.Scale(1s, 1000h)),
      drift_ppm_(world.random.OneOf<int64_t>({-kDriftPpmMax, -50, 0, 50, kDriftPpmMax})),
      wall_skew_(world.random.Between(-kWallSkewMax, kWallSkewMax)) {}

Instant Process::Now() const {
  const Duration elapsed = world_.now().time_since_epoch();
  return origin_ + elapsed + elapsed * drift_ppm_ / kMillion;
}

WallMs Process::WallNow() const {
  return kWallOrigin + (world_.now().time_since_epoch() + kWallSkewMax + wall_skew_) / 1ms;
}

void Process::StepWallClock(Duration by) {
  wall_skew_ += by;
  world_.trace.Note("the wall clock of {} is {} ms ahead", name_, wall_skew_ / 1ms);
}

void Process::LeapClocks(Duration by) {
  Pause();
  origin_ += by;
  StepWallClock(by);
  Resume();
}

uint64_t Process::Ticks() const { return 3 * ((Now().time_since_epoch() + counter_ahead_) / 1ns); }

Instant Process::TrueTimeOf(Instant deadline) const {
  const Instant now = Now();
  const Duration wait = std::clamp<Instant>(deadline, now, now + 10s) - now;
  return world_.now() + wait * kMillion / (kMillion + drift_ppm_) + 2ns;
}

void Process::Pause() {
  if (!running()) return;
  world_.trace.Note("{} pauses", name_);
  state_ = State::kPaused;
}

void Process::Freeze(Counter counter) {
  if (!running()) return;
  Pause();
  frozen_at_ = Now();
  counter_ = counter;
}

void Process::Resume() {
  if (state_ != State::kPaused) return;
  if (frozen_at_) {
    const Duration missed = Now() - *std::exchange(frozen_at_, std::nullopt);
    world_.trace.Note("the clock of {} has missed {} ms", name_, missed / 1ms);
    origin_ -= missed - 1us;
    if (counter_ == Counter::kRunsOn) counter_ahead_ += missed - 1us;
  }
  world_.trace.Note("{} resumes", name_);
  state_ = State::kRunning;
  for (Loop* loop : loops_) {
    // Sockets become ready in no particular order: a read may come before the news.
    world_.random.Shuffle(loop->inputs_);
    loop->WakeAt(world_.now());
  }
}

void Process::Crash() {
  if (!alive()) return;
  world_.trace.Note("{} crashes", name_);
  state_ = State::kDead;
  for (Loop* loop : loops_) {
    loop->inputs_.clear();
    loop->OnCrash();
    world_.network.Detach(loop->node_);
  }
}

Loop::Loop(Process& process, NodeId node)
    : process_(process), world_(process.world()), node_(node), name_(Describe(node)) {
  process.loops_.push_back(this);
  world_.network.Attach(node, process.host(), *this);
  WakeAt(world_.now());
}

void Loop::Post(Task input) {
  if (!process_.alive()) return;
  inputs_.push_back(std::move(input));
  WakeAt(world_.now());
}

void Loop::Receive(NodeId from, std::string bytes) {
  if (process_.running() && busy_until_ <= world_.now()) {
    // The usual case, which saves an event.
    world_.trace.SetActor(name_);
    Dispatch(from, bytes);
    Turn(true);
  } else {
    Post([this, from, bytes = std::move(bytes)] { Dispatch(from, bytes); });
  }
}

void Loop::Send(NodeId to, const Message& message) { world_.network.Send(node_, to, message); }

void Loop::Dispatch(NodeId from, std::string_view bytes) {
  const std::optional<Message> message = DecodeMessage(bytes);
  if (!message) throw Failure(Describe(from) + " sent a malformed message: " + Describe(bytes));
  OnMessage(from, *message);
}

void Loop::WakeAt(Instant when) {
  when = std::max(when, busy_until_);
  if (when >= wake_at_) return;
  wake_at_ = when;
  world_.scheduler.At(when, [this] {
    if (world_.now() < wake_at_) return;
    wake_at_ = Instant::max();
    if (process_.running()) Turn(!inputs_.empty());
  });
}

void Loop::Turn(bool has_input) {
  world_.trace.SetActor(name_);
  const Duration length = world_.random.Between(5us, 50us);
  busy_until_ = world_.now() + length;
  input_time_ = has_input ? std::optional(length) : std::nullopt;
  running_.swap(inputs_);
  for (Task& input : running_) input();
  running_.clear();
  WakeAt(process_.TrueTimeOf(EndTurn()));
}

}  // namespace gimbal::sim
