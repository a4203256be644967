#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "base/time.h"
#include "sim/world/world.h"

namespace gimbal::sim {

class Loop;

// Any two processes' wall clocks differ by at most twice this.
inline constexpr Duration kWallSkewMax = 20ms;

// Before this, no wall clock that was never set can have shown that time.
Instant EarliestTrueTimeOf(WallMs wall);
WallMs TrueWallTime(const World& world);

// One start of a program, with clocks of its own. The object stays after a crash, so that events
// which are still due can find it dead.
class Process : public Clock {
 public:
  Process(World& world, Host host, std::string name);

  Instant Now() const override;
  WallMs WallNow() const override;
  uint64_t Ticks() const override;
  // The true time at which Now() reaches `deadline`, or an earlier one if that is far off.
  Instant TrueTimeOf(Instant deadline) const;

  // As an operator or NTP would. The monotonic clock is not affected.
  void StepWallClock(Duration by);
  // Forwards, and the monotonic clock too, as when the counter beneath both has jumped.
  void LeapClocks(Duration by);

  World& world() const { return world_; }
  Host host() const { return host_; }
  const std::string& name() const { return name_; }
  bool alive() const { return state_ != State::kDead; }
  bool running() const { return state_ == State::kRunning; }

  // None of these may be called inside the process's own turn.
  void Pause();
  // A pause in which the monotonic clock stands still, as in a virtual machine.
  enum class Counter : uint8_t { kRunsOn, kStandsStill };
  void Freeze(Counter counter);
  void Resume();
  void Crash();

 private:
  friend class Loop;
  enum class State : uint8_t { kRunning, kPaused, kDead };

  World& world_;
  const Host host_;
  const std::string name_;
  Instant origin_;
  const int64_t drift_ppm_;
  Duration wall_skew_;
  Duration counter_ahead_{};
  // While it is frozen: what its clock showed at the start.
  std::optional<Instant> frozen_at_;
  Counter counter_ = Counter::kRunsOn;
  State state_ = State::kRunning;
  std::vector<Loop*> loops_;
};

// One thread of a process, and its node on the network. A turn takes a little time, and what
// arrives meanwhile makes up the next.
class Loop : public Receiver, public Outbox {
 public:
  Loop(Process& process, NodeId node);

  Process& process() const { return process_; }
  NodeId node() const { return node_; }

  // Runs `input` in a turn of this loop, unless the process dies first.
  void Post(Task input);

  void Receive(NodeId from, std::string bytes) override;
  void Send(NodeId to, const Message& message) override;

 protected:
  virtual void OnMessage(NodeId from, const Message& message) = 0;
  // Returns when the next turn is due, on the process's clock.
  virtual Instant EndTurn() = 0;
  virtual void OnCrash() = 0;
  // How long the present turn takes, or nothing if it has no input.
  std::optional<Duration> input_time() const { return input_time_; }

 private:
  friend class Process;

  void Dispatch(NodeId from, std::string_view bytes);
  void WakeAt(Instant when);
  void Turn(bool has_input);

  Process& process_;
  World& world_;
  const NodeId node_;
  const std::string name_;
  std::vector<Task> inputs_;
  std::vector<Task> running_;
  std::optional<Duration> input_time_;
  Instant busy_until_{};
  Instant wake_at_ = Instant::max();
};

}  // namespace gimbal::sim
