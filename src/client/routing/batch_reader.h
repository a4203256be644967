#pragma once

#include <cstddef>
#include <memory>
#include <span>
#include <vector>

#include "client/environment.h"
#include "client/link/first_attempt.h"
#include "client/object_pool.h"
#include "client/read_batch.h"
#include "client/request.h"

namespace gimbal::client {

class Router;

// Makes the first attempts of batches of reads, with one alarm for each batch. Nearly all end
// there. A read that is late, refused or cut off *escalates*: it becomes a Request in the very
// state that one would have reached, and the router hedges, redirects and retries it as any other.
//
// Equal reads share one fetch. A read may join another only until that has left, so whichever
// attempt answers ran after both began, and before either ended. The result is then linearizable
// for both. Nothing is kept once it has been given out.
class BatchReader {
 public:
  BatchReader(Environment& environment, Router& router);

  // They are placed at the next SendNewReads().
  void Submit(std::shared_ptr<ReadBatch> batch, Instant now, Instant deadline);
  void SendNewReads(Instant now);

  // Those that have escalated are counted by the router.
  size_t unfinished() const { return unfinished_; }

 private:
  // A batch that is under way.
  struct Flight final : FirstAttempt::Owner {
    explicit Flight(BatchReader& of)
        : reader(of), alarm(of.environment_, [this] { reader.EscalateLateReads(*this); }) {}

    void OnReply(FirstAttempt& read, Remote& from, const RespValue& reply, std::string_view encoded,
                 Duration round_trip, Instant now) override;
    Request& Escalate(FirstAttempt& read, Remote& asked) override;

    BatchReader& reader;
    Environment::Alarm alarm;
    std::shared_ptr<ReadBatch> batch;
    std::vector<FirstAttempt> reads;
    // One for each read that has no result, and one for each loop over `reads` that is running.
    size_t holds = 0;
    Instant began;
    Instant deadline;
  };

  struct Joinable {
    FirstAttempt* read = nullptr;
    Slot slot = 0;
  };

  static Flight& FlightOf(const FirstAttempt& read) { return static_cast<Flight&>(*read.owner); }

  bool Join(FirstAttempt& read);
  void StopSharing(const FirstAttempt& read);
  void Send(std::span<FirstAttempt* const> reads, Instant now);
  void EscalateLateReads(Flight& flight);
  Request& MakeRequest(FirstAttempt& read);
  // For a read that has escalated, and for those that have joined it.
  void Finish(FirstAttempt& read, const Result& result, Instant now);
  void Release(Flight& flight) {
    if (--flight.holds == 0) Retire(flight);
  }
  void Retire(Flight& flight);

  Environment& environment_;
  Router& router_;
  // What the policy knows of any read in its first attempt.
  Request fresh_read_;
  ObjectPool<Flight> flights_;
  std::vector<Flight*> new_flights_;
  std::vector<FirstAttempt*> new_reads_;
  // By slot, the last read that is in its first attempt.
  std::vector<Joinable> joinable_;
  size_t unfinished_ = 0;
};

}  // namespace gimbal::client
