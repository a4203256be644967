#include "client/link/pipeline.h"

#include <algorithm>
#include <utility>

#include "base/error_codes.h"
#include "base/marks.h"
#include "base/once.h"
#include "client/buffers.h"
#include "client/link/remote.h"
#include "client/resp_writer.h"

namespace gimbal::client {
namespace {

constexpr std::string_view kWrongCluster = "WRONGCLUSTER";
constexpr std::string_view kPing = "*1\r\n$4\r\nPING\r\n";
constexpr std::string_view kFormat = "*2\r\n$6\r\nGIMBAL\r\n$6\r\nFORMAT\r\n";
constexpr std::string_view kMultiplex = "*2\r\n$6\r\nGIMBAL\r\n$9\r\nMULTIPLEX\r\n";

// Writes whose deadlines lie this close together share the earliest, and those that come this soon
// after a question for the clock share its answer.
constexpr Duration kDeadlineStep = 500ms;
constexpr std::string_view kLargeApart =
    "*3\r\n$6\r\nCLIENT\r\n$4\r\nCAPA\r\n$11\r\nLARGE-APART\r\n";

// A server that stands still for longer than these two together is told so before its next request.
// It takes several times as long to replace one.
constexpr Duration kClockQuestionInterval = 100ms;
constexpr Duration kClockLagTolerated = 50ms;

// The gap wavers, and telling of it takes a reply.
constexpr Duration kGapStep = 4ms;
constexpr Duration kGapToldInterval = 200ms;

constexpr size_t kCloggedBytes = size_t{4} << 20;
constexpr size_t kLargeReplyBytes = size_t{64} << 10;

}  // namespace

Pipeline::Pipeline(Environment& environment, Remote& remote, Takes takes)
    : environment_(environment),
      remote_(remote),
      settings_(remote.all().settings()),
      takes_(takes),
      stream_(environment.NewStream(*this)),
      window_opens_(environment, [this] { FlushSoon(); }) {}

void Pipeline::Open() {
  if (std::exchange(opened_, true)) return;
  stream_->Open(remote_.Target());
  const Instant now = environment_.now();
  if (!settings_.login.empty()) Queue(nullptr, Kind::kLogin, settings_.login, now);
  for (const std::string& command : settings_.greeting) SendAside(command, now);
  if (settings_.cluster != 0 && !remote_.IsSeed()) {
    const std::string tag = std::to_string(settings_.cluster);
    std::string demand;
    AppendCommand({"GIMBAL", "CLUSTER", tag}, demand);
    Queue(nullptr, Kind::kCluster, demand, now);
    // Apart, because 0.2.0 and proxies know only the short form.
    demand.clear();
    AppendCommand({"GIMBAL", "CLUSTER", tag, std::to_string(settings_.maps.first),
                   std::to_string(settings_.maps.last)},
                  demand);
    Queue(nullptr, Kind::kHistory, demand, now);
  }
  if (settings_.carries_many && !remote_.IsSeed()) Queue(nullptr, Kind::kFormat, kFormat, now);
  if (takes_ == Takes::kSmall) SendAside(kLargeApart, now);
  if (takes_ != Takes::kAllInOrder) Queue(nullptr, Kind::kMultiplex, kMultiplex, now);
  if (settings_.sets_deadlines) AskForClock(now);
  FlushSoon();
}

void Pipeline::CloseIfIdle() {
  if (unanswered_ == 0) Reset();
}

void Pipeline::Abandon() {
  if (opened_) Fail();
}

bool Pipeline::IsClogged() const {
  if (awaited_.empty() || awaited_.front().read != nullptr) return false;
  const Request* oldest = awaited_.front().request;
  return (oldest == nullptr || oldest->progress.finished) &&
         gathered_.size() + stream_->unsent() >= kCloggedBytes;
}

void Pipeline::Send(Request& request, Instant now) {
  Open();
  if (settings_.sets_deadlines && now >= next_clock_question_at_) AskForClock(now);
  // A server holds all that only an owner can answer to the connection's deadline, as it does a
  // write.
  const bool has_deadline = request.IsWrite() || request.verb == Verb::kAskOwner;
  if (!has_deadline || !settings_.sets_deadlines) {
    const bool is_timed = request.IsRead() && takes_ != Takes::kLarge;
    if (is_timed) remote_.speed().NoteReadSent(now);
    return Queue(&request, is_timed ? Kind::kRead : Kind::kOther, request.encoded, now);
  }
  if (clock_.IsFresh(now)) return QueueWrite(request, now);
  if (!clock_asked_ || now - *clock_asked_ > kDeadlineStep) AskForClock(now);
  held_.push_back({&request, *clock_asked_});
}

void Pipeline::Send(FirstAttempt& read, Instant now) {
  if (!opened_) Open();
  if (now >= next_clock_question_at_ && settings_.sets_deadlines) AskForClock(now);
  remote_.speed().NoteReadSent(now);
  read.pipeline = this;
  read.place = awaited_.end_place();
  Queue(nullptr, Kind::kRead, read.encoded, now);
  awaited_[read.place].read = &read;
}

Request* Pipeline::RequestOf(Attempt& attempt) {
  if (FirstAttempt* read = std::exchange(attempt.read, nullptr))
    attempt.request = &read->owner->Escalate(*read, remote_);
  return attempt.request;
}

void Pipeline::AskForClock(Instant now) {
  clock_asked_ = now;
  next_clock_question_at_ = now + kClockQuestionInterval;
  const Duration expected =
      clock_ahead_ ? now.time_since_epoch() + *clock_ahead_ - kClockLagTolerated : Duration{};
  std::string command;
  AppendCommand({"GIMBAL", "CLOCK", std::to_string(std::max<int64_t>(expected / 1ms, 0))}, command);
  Queue(nullptr, Kind::kClock, command, now);
}

// For the reply to GIMBAL CLOCK, or to GIMBAL DEADLINE, which lacks the cluster's time.
void Pipeline::OnClock(Instant asked, Instant now) {
  remote_.speed().NoteLinkIsWithin(now - asked);
  const bool has_time = reply_.elements.size() == 2;
  const RespValue& shown = has_time ? reply_.elements[0] : reply_;
  if (shown.type == RespValue::Type::kInteger && clock_.Note(shown.integer, asked, now)) {
    // Only the answer to a question may lower it, since the server has then heard of its lag.
    if (has_time) clock_ahead_ = shown.integer * 1ms - now.time_since_epoch();
  }
  // A seed's address may have passed to another cluster.
  ClusterTime& time = remote_.all().time();
  if (has_time && (!remote_.IsSeed() || !time.is_read())) {
    time.Note(reply_.elements[1].integer, asked, now);
  }
  if (clock_asked_ && *clock_asked_ <= asked) clock_asked_.reset();
  for (const HeldWrite& held : std::exchange(held_, {})) {
    Request& request = *held.request;
    if (held.asked > asked) {
      held_.push_back(held);
    } else if (request.progress.finished || now >= request.deadline) {
      request.owner.OnBroken(request, remote_, /*sent=*/false);
    } else if (clock_.known()) {
      QueueWrite(request, now);
    } else {
      // No write leaves without a deadline. The likely error, NOAUTH, would be its own too.
      const RespValue misfit{.type = RespValue::Type::kError,
                             .text = "ERR the server tells no time"};
      const bool has_error = reply_.type == RespValue::Type::kError;
      request.owner.OnReply(request, remote_, has_error ? reply_ : misfit, now - asked);
    }
  }
}

void Pipeline::QueueWrite(Request& request, Instant now) {
  const Instant expiry = request.NoteAttempt(now, gathered_.size() + stream_->unsent());
  const int64_t latest = clock_.ReachedBy(expiry) - 1;
  const bool deadline_fits =
      deadline_ms_ && *deadline_ms_ <= latest && *deadline_ms_ >= latest - kDeadlineStep / 1ms;
  if (!deadline_fits) {
    // A little early, so that a better reading of the clock need not change it.
    deadline_ms_ = std::max<int64_t>(latest - kDeadlineStep / 10ms, 0);
    std::string command;
    AppendCommand({"GIMBAL", "DEADLINE", std::to_string(*deadline_ms_)}, command);
    Queue(nullptr, Kind::kClock, command, now);
  }
  Queue(&request, Kind::kWrite, request.encoded, now);
}

void Pipeline::SendAside(std::string_view encoded, Instant now) {
  Queue(nullptr, Kind::kOther, encoded, now);
}

void Pipeline::SendPing(Instant now) { Queue(nullptr, Kind::kPing, kPing, now); }

void Pipeline::Queue(Request* request, Kind kind, std::string_view encoded, Instant now) {
  if (!opened_) Open();
  gathered_ += encoded;
  ++gathered_count_;
  ++unanswered_;
  reads_queued_ += kind == Kind::kRead;
  holds_a_read_ |= kind != Kind::kWrite && kind != Kind::kClock;
  // Field by field: a copy of one that was just made would wait for those stores.
  Attempt& attempt = awaited_.Add();
  attempt.request = request;
  attempt.read = nullptr;
  attempt.sent = now;
  attempt.reads = reads_queued_;
  attempt.left = Instant::max();
  attempt.kind = kind;
  attempt.was_refused = false;
  FlushSoon();
}

void Pipeline::FlushSoon() {
  if (!std::exchange(flush_due_, true)) environment_.FlushSoon(*this);
}

void Pipeline::Flush() {
  flush_due_ = false;
  if (!opened_) return;
  if (gathered_count_ > 0 && !Release()) return;
  if (!stream_->Send(gathered_)) Fail();
  ReleaseIfLarge(gathered_);
}

bool Pipeline::Release() {
  const Instant now = environment_.now();
  const Duration gap = remote_.Gap();
  Instant until = window_.ClosedUntil({.unanswered_reads = reads_released_ - reads_passed_,
                                             .unanswered_writes = writes_released_,
                                             .held_bytes = gathered_.size(),
                                             .holds_a_read = holds_a_read_},
                                            remote_.all().queueing().usual(), gap);
  static const bool none = getenv("NOWAIT");
  if (none) until = std::min(until, window_.sent_at() + 1ms);
  if (settings_.gathers && now < until) {
    window_opens_.SetNoLaterThan(until);
    return false;
  }
  if (takes_ != Takes::kAllInOrder) TellGap(gap, now);
  window_opens_.Cancel();
  window_.NoteSent(now);
  Attempt* timed = nullptr;
  for (uint64_t place = FirstGathered(); place < awaited_.end_place(); ++place) {
    Attempt& attempt = awaited_[place];
    writes_released_ += attempt.kind == Kind::kWrite;
    if (attempt.kind == Kind::kRead || attempt.kind == Kind::kClock) timed = &attempt;
  }
  // The first ones wait for the dial too.
  if (timed != nullptr && (timed->kind == Kind::kRead || clock_.known())) timed->left = now;
  reads_released_ = reads_queued_;
  gathered_count_ = 0;
  holds_a_read_ = false;
  return true;
}

void Pipeline::TellGap(Duration gap, Instant now) {
  gap -= gap % kGapStep;
  if (gap == told_gap_ || now < next_gap_told_at_) return;
  told_gap_ = gap;
  next_gap_told_at_ = now + kGapToldInterval;
  std::string command;
  AppendCommand({"GIMBAL", "GAP", std::to_string(gap / 1ms)}, command);
  SendAside(command, now);
}

bool Pipeline::OnBytes(std::string_view input, Duration age) {
  // These answers may open the window.
  if (gathered_count_ > 0) FlushSoon();
  if (partial_reply_.empty()) {
    if (!Deliver(input, age)) return false;
    partial_reply_ = input;
    return true;
  }
  partial_reply_ += input;
  input = partial_reply_;
  if (!scanner_.HasWhole(numbered_from_ ? 2 : 1, input)) return true;
  scanner_ = {};
  if (!Deliver(input, age)) return false;
  partial_reply_.erase(0, partial_reply_.size() - input.size());
  ReleaseIfLarge(partial_reply_);
  if (reply_.elements.capacity() * sizeof(RespValue) > kConnectionBufferBytesMax) reply_ = {};
  return true;
}

bool Pipeline::Deliver(std::string_view& input, Duration age) {
  const Instant now = environment_.now();
  // Reads that left together and return together are one measurement.
  std::optional<Instant> timed_sent;
  while (!input.empty()) {
    uint64_t place = awaited_.begin_place();
    const RespRead::Status status = ReadReply(input, place);
    if (status == RespRead::Status::kMalformed) return false;
    if (status == RespRead::Status::kIncomplete) break;
    const Attempt& attempt = awaited_[place];
    if ((attempt.kind != Kind::kRead || is_unproven_) && !MayBeBelieved(attempt.kind)) return false;
    if (!IsWorthKeeping(attempt, encoded_reply_.size(), now)) return false;
    if (reply_.type == RespValue::Type::kError) {
      if (attempt.kind == Kind::kLogin) login_error_ = reply_.text;
      if (!settings_.login.empty() && HasCode(reply_.text, "NOAUTH")) {
        if (login_error_.empty()) return NoteEndOfLogin(awaited_[place]);
        reply_.text = login_error_;
      }
    }
    if (place >= overtaken_ && attempt.IsTimed() && !timed_sent) timed_sent = attempt.sent;
    OnAnswered(place, now);
  }
  if (timed_sent) remote_.speed().NoteRoundTrip(std::max(now - age - *timed_sent, 0ns), now);
  if (takes_ != Takes::kLarge) remote_.speed().NoteWaitingSince(WaitingSince());
  return true;
}

// The server's users have been reloaded, and this one's line has changed. Only a new login can
// tell whether it may go on.
bool Pipeline::NoteEndOfLogin(Attempt& refused) {
  refused.was_refused = true;
  refusal_ = "it has ended the login";
  return false;
}

// Only by closing the connection can a client call off replies that it no longer wants. A stock
// client cannot, since it would lose track of its writes.
bool Pipeline::IsWorthKeeping(const Attempt& answered, size_t reply_bytes, Instant now) {
  if (reply_bytes < kLargeReplyBytes || !settings_.sets_deadlines) return true;
  const auto is_given_up = [now](const Attempt& one) {
    return one.kind != Kind::kAnswered && one.request != nullptr &&
           one.request->progress.finished && now >= one.request->deadline;
  };
  unwanted_bytes_ = is_given_up(answered) ? unwanted_bytes_ + reply_bytes : 0;
  if (unwanted_bytes_ < kCloggedBytes) return true;
  size_t given_up = 0;
  for (uint64_t place = awaited_.begin_place(); place < awaited_.end_place(); ++place)
    given_up += is_given_up(awaited_[place]);
  if (given_up < 2) return true;
  refusal_ = "its connection was full of replies that came too late";
  return false;
}

// Only the cluster's own tag proves who has the address. One that refuses the login cannot give
// it, so its errors are passed on, and nothing else.
bool Pipeline::MayBeBelieved(Kind kind) {
  if (kind == Kind::kCluster) {
    is_unproven_ = reply_.type != RespValue::Type::kInteger || reply_.integer != settings_.cluster;
  } else if (kind == Kind::kHistory) {
    const bool is_error = reply_.type == RespValue::Type::kError;
    remote_.NoteWhetherItKnowsHistories(!is_error);
    is_unproven_ |= is_error && reply_.text.starts_with(kWrongCluster);
  }
  if (!is_unproven_ || (reply_.type == RespValue::Type::kError && HasCode(reply_.text, "NOAUTH"))) {
    return true;
  }
  refusal_ = reply_.text.starts_with(kWrongCluster)
                 ? ""
                 : "it is not known to be a server of this cluster: ";
  refusal_ += reply_.type == RespValue::Type::kError ? reply_.text : "it did not give its tag";
  return false;
}

RespRead::Status Pipeline::ReadReply(std::string_view& input, uint64_t& place) {
  std::string_view rest = input;
  if (numbered_from_) {
    const RespRead read = ReadResp(rest, reply_);
    if (read.status != RespRead::Status::kComplete) return read.status;
    if (reply_.type != RespValue::Type::kInteger) return RespRead::Status::kMalformed;
    place = *numbered_from_ + static_cast<uint64_t>(reply_.integer);
    rest.remove_prefix(read.size);
  }
  const RespRead read = ReadResp(rest, reply_);
  if (read.status != RespRead::Status::kComplete) return read.status;
  if (place < awaited_.begin_place() || place >= FirstGathered() ||
      awaited_[place].kind == Kind::kAnswered) {
    return RespRead::Status::kMalformed;
  }
  encoded_reply_ = {rest.data(), read.size};
  rest.remove_prefix(read.size);
  input = rest;
  return RespRead::Status::kComplete;
}

void Pipeline::OnAnswered(uint64_t place, Instant now) {
  if (reply_.type == RespValue::Type::kError) RequestOf(awaited_[place]);
  const Attempt attempt = awaited_[place];
  awaited_[place].kind = Kind::kAnswered;
  --unanswered_;
  if (place >= overtaken_) {
    overtaken_ = place + 1;
    reads_passed_ = attempt.reads;
    if (attempt.left != Instant::max())
      remote_.all().queueing().Note(window_.NoteAnswered(now - attempt.left));
  }
  while (!awaited_.empty() && awaited_.front().kind == Kind::kAnswered) awaited_.DropFront();
  if (attempt.kind == Kind::kRead) remote_.speed().NoteReadEnded();
  if (attempt.read != nullptr) {
    return attempt.read->owner->OnReply(*attempt.read, remote_, reply_, encoded_reply_,
                                        now - attempt.sent, now);
  }
  writes_released_ -= attempt.kind == Kind::kWrite;
  if (attempt.kind == Kind::kPing) remote_.speed().NoteProbeAnswered();
  if (attempt.kind == Kind::kMultiplex && reply_.type == RespValue::Type::kStatus)
    numbered_from_ = place + 1;
  if (attempt.kind == Kind::kFormat)
    remote_.NoteWhetherItKnowsTracks(reply_.integer >= once::kFirstFormatWithTracks);
  if (attempt.kind == Kind::kClock) OnClock(attempt.sent, now);
  if (attempt.request != nullptr) {
    attempt.request->owner.OnReply(*attempt.request, remote_, reply_, now - attempt.sent);
  }
}

// Writes wait for their backups, so only reads and pings are expected back at once.
Instant Pipeline::WaitingSince() const {
  for (uint64_t place = overtaken_; place < awaited_.end_place(); ++place) {
    if (awaited_[place].IsTimed()) return awaited_[place].sent;
  }
  return Instant::max();
}

void Pipeline::Reset() {
  stream_->Close();
  opened_ = is_unproven_ = false;
  login_error_.clear();
  window_ = {};
  told_gap_ = {};
  clock_ = {};
  clock_asked_.reset();
  deadline_ms_.reset();
  gathered_.clear();
  partial_reply_.clear();
  scanner_ = {};
  reply_ = {};
  numbered_from_.reset();
  gathered_count_ = unanswered_ = unwanted_bytes_ = 0;
  reads_queued_ = reads_released_ = reads_passed_ = writes_released_ = 0;
  holds_a_read_ = false;
}

void Pipeline::Fail() {
  // A server that refuses the connection runs nothing that was sent on it.
  const bool sent = stream_->has_sent() && !refusal_.starts_with(kWrongCluster);
  if (refusal_.empty()) refusal_ = stream_->error();
  remote_.NoteBroken(std::exchange(refusal_, {}));
  Reset();
  for (const HeldWrite& held : std::exchange(held_, {})) {
    held.request->owner.OnBroken(*held.request, remote_, /*sent=*/false);
  }
  overtaken_ = 0;
  for (Ring<Attempt> lost = std::exchange(awaited_, {}); !lost.empty(); lost.DropFront()) {
    Attempt& attempt = lost[lost.begin_place()];
    if (attempt.kind == Kind::kRead) remote_.speed().NoteReadEnded();
    if (attempt.kind != Kind::kAnswered && RequestOf(attempt) != nullptr) {
      attempt.request->owner.OnBroken(*attempt.request, remote_, sent && !attempt.was_refused);
    }
  }
}

}  // namespace gimbal::client
