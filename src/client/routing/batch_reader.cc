#include "client/routing/batch_reader.h"

#include <algorithm>
#include <array>
#include <utility>

#include "base/marks.h"
#include "client/routing/copy_chooser.h"
#include "client/routing/router.h"

namespace gimbal::client {
namespace {

// More than the reads that wait for their packets. A collision only costs a fetch.
constexpr size_t kJoinableMax = 1024;
// A server whose clock has stood still is told so ahead of a read, as of when that was queued.
constexpr Duration kJoinedAgeMax = 20ms;
// The router decides where a longer one goes, or refuses it.
constexpr size_t kReadBytesMax = size_t{16} * 1024;

}  // namespace

BatchReader::BatchReader(Environment& environment, Router& router)
    : environment_(environment), router_(router), fresh_read_(environment, router) {
  fresh_read_.verb = Verb::kRead;
}

void BatchReader::Submit(std::shared_ptr<ReadBatch> batch, Instant now, Instant deadline) {
  if (joinable_.empty()) joinable_.resize(kJoinableMax);
  Flight& flight = flights_.Acquire(*this);
  flight.began = now;
  flight.deadline = deadline;
  flight.holds = batch->size();
  flight.reads.resize(batch->size());
  unfinished_ += batch->size();
  for (size_t i = 0; i < flight.reads.size(); ++i) {
    FirstAttempt& read = flight.reads[i];
    read = {.owner = &flight, .encoded = batch->Encoded(i), .slot = batch->SlotOf(i)};
    if (!Join(read)) new_reads_.push_back(&read);
  }
  flight.batch = std::move(batch);
  ++flight.holds;
  new_flights_.push_back(&flight);
}

bool BatchReader::Join(FirstAttempt& read) {
  const auto may_share = [&](const FirstAttempt& first) {
    const bool has_left = first.pipeline != nullptr && first.pipeline->HasSent(first);
    return (!has_left || Planted("client.shares_a_read_that_has_left")) &&
           first.encoded == read.encoded && FlightOf(first).deadline <= FlightOf(read).deadline &&
           FlightOf(read).began - FlightOf(first).began < kJoinedAgeMax;
  };
  Joinable& latest = joinable_[read.slot % kJoinableMax];
  if (latest.slot != read.slot || latest.read == nullptr || !may_share(*latest.read)) {
    latest = {&read, read.slot};
    return false;
  }
  Mark("client.shared_a_read");
  read.next_sharer = std::exchange(latest.read->next_sharer, &read);
  return true;
}

void BatchReader::StopSharing(const FirstAttempt& read) {
  FirstAttempt*& latest = joinable_[read.slot % kJoinableMax].read;
  latest = latest == &read ? nullptr : latest;
}

void BatchReader::SendNewReads(Instant now) {
  for (std::span<FirstAttempt* const> left = new_reads_; !left.empty();) {
    const size_t count = std::min(left.size(), CopyChooser::kReadsMax);
    Send(left.first(count), now);
    left = left.subspan(count);
  }
  new_reads_.clear();
  for (Flight* flight : new_flights_) {
    flight->alarm.Set(std::min(now + router_.policy_->Patience(fresh_read_), flight->deadline));
    Release(*flight);
  }
  new_flights_.clear();
}

void BatchReader::Send(std::span<FirstAttempt* const> reads, Instant now) {
  RoutingPolicy& policy = *router_.policy_;
  if (!policy.chooses_together() || !router_.ready()) {
    for (FirstAttempt* read : reads) router_.Dispatch(MakeRequest(*read), now);
    return;
  }
  std::array<Slot, CopyChooser::kReadsMax> slots;
  std::ranges::transform(reads, slots.begin(), &FirstAttempt::slot);
  const std::span<Remote* const> remotes = policy.ChooseTogether(
      std::span(slots).first(reads.size()), FlightOf(*reads.front()).began, router_.routes_, now);
  for (size_t i = 0; i < reads.size(); ++i) {
    FirstAttempt& read = *reads[i];
    if (read.encoded.size() > kReadBytesMax) {
      router_.Dispatch(MakeRequest(read), now);
    } else if (remotes[i] == nullptr || !remotes[i]->Send(read, router_.batch_, now)) {
      router_.Retry(MakeRequest(read), remotes[i]);
    }
  }
}

void BatchReader::Flight::OnReply(FirstAttempt& read, Remote& from, const RespValue& reply,
                                  std::string_view encoded, Duration round_trip, Instant now) {
  read.pipeline = nullptr;
  reader.StopSharing(read);
  reader.router_.CountAnswer(now - began);
  RoutingPolicy& policy = *reader.router_.policy_;
  if (std::exchange(reader.last_round_trip_, round_trip) == round_trip) {
    policy.OnAnsweredAlongside(from, round_trip);
  } else {
    policy.OnAnswered(reader.fresh_read_, from, round_trip);
  }
  for (FirstAttempt* next = &read; next != nullptr;) {
    const FirstAttempt& one = *std::exchange(next, next->next_sharer);
    Flight& flight = FlightOf(one);
    --reader.unfinished_;
    flight.batch->OnReply(&one - flight.reads.data(), reply, encoded, now);
    reader.Release(flight);
  }
}

Request& BatchReader::Flight::Escalate(FirstAttempt& read, Remote& asked) {
  Mark("client.escalated_a_read");
  Request& request = reader.MakeRequest(read);
  request.awaited.push_back(&asked);
  return request;
}

// A read that has joined another needs no alarm, since that one's deadline is no later.
void BatchReader::EscalateLateReads(Flight& flight) {
  ++flight.holds;
  flight.batch->OnLate();
  for (FirstAttempt& read : flight.reads) {
    if (read.pipeline != nullptr) router_.OnAlarm(read.pipeline->Escalate(read));
  }
  Release(flight);
}

Request& BatchReader::MakeRequest(FirstAttempt& read) {
  read.pipeline = nullptr;
  // Its further attempts may leave at any moment.
  if (!Planted("client.shares_a_read_that_has_left")) StopSharing(read);
  --unfinished_;
  const Flight& flight = FlightOf(read);
  Request& request = router_.Continue(read, flight.began, flight.deadline);
  request.done = [this, &read](const Result& result) { Finish(read, result, environment_.now()); };
  return request;
}

void BatchReader::Finish(FirstAttempt& read, const Result& result, Instant now) {
  const auto tell = [&](FirstAttempt& one) {
    Flight& flight = FlightOf(one);
    flight.batch->OnResult(&one - flight.reads.data(), result, now);
    Release(flight);
  };
  if (Planted("client.shares_a_read_that_has_left")) StopSharing(read);
  FirstAttempt* next = read.next_sharer;
  tell(read);
  while (next != nullptr) {
    FirstAttempt& sharer = *next;
    next = std::exchange(sharer.next_sharer, nullptr);
    if (result.outcome == Outcome::kTimedOut) {
      // It may have time left.
      Request& request = MakeRequest(sharer);
      request.progress.trouble = result.error;
      request.alarm.Set(now);
    } else {
      --unfinished_;
      tell(sharer);
    }
  }
}

void BatchReader::Retire(Flight& flight) {
  flight.alarm.Cancel();
  flight.batch.reset();
  flights_.Release(flight);
}

}  // namespace gimbal::client
