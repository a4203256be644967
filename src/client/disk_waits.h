#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

#include "base/wait_aof.h"
#include "base/written_slots.h"
#include "client/routing/router.h"
#include "gimbal/client.h"

namespace gimbal::client {

// One WAITAOF. The library's connections are shared, so none may be held. In rounds it asks the
// owners of the written slots, by SLOTSYNC, how many disks have all that those have committed.
class DiskWait {
 public:
  // `written` must last until `done` has been called, which is never from here.
  DiskWait(Router& router, WrittenSlots& written, const WaitAofArguments& arguments,
           Client::TimeLeft time_left, Client::Callback done);

  bool IsFinished() const { return done_ == nullptr; }

 private:
  // Of one of `ranges_`, which may have been split since it was written.
  struct Part {
    size_t range = 0;
    SlotRange slots;
    // The commit point that the owner has taken, so that later writes are not waited for.
    int64_t version = 0;
    size_t disks = 0;
    bool is_lost = false;
  };

  Instant Now() const { return router_.environment().now(); }
  Duration TimeLeft() const;
  void BeginRound();
  void AskSome();
  void OnAnswer(size_t index, const Result& result);
  void EndRound();
  void Finish(const Result& result);

  Router& router_;
  WrittenSlots& written_;
  const WaitAofArguments arguments_;
  const Client::TimeLeft time_left_;
  Client::Callback done_;
  const Instant began_ = Now();
  const std::vector<WrittenSlots::Range> ranges_;
  std::vector<Part> parts_;
  size_t next_part_ = 0;
  size_t in_flight_ = 0;
  std::string refusal_;
  Environment::Alarm next_round_;
};

}  // namespace gimbal::client
