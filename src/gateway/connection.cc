#include "gateway/connection.h"

#include <sys/ioctl.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/bytes.h"

namespace gimbal::gateway {
namespace {

// Several auctions. The rest of one large request may come in larger pieces.
constexpr size_t kReadBytes = 16 * kKiB;
constexpr size_t kDeepBytes = 8 * kKiB;
// Enough to keep the output buffer of an auction for the next one.
constexpr size_t kSpareBytes = 32 * kKiB;
constexpr size_t kIdleBytesMax = 128 * kKiB;
// A pipeline that was set aside may be too long to finish before the process exits. What is begun
// within this time of a stop can still be answered, and the rest is not run.
constexpr Duration kDrainAheadTime = 500ms;
// A client that has sent nothing for this long is not in the middle of a pipeline.
constexpr Duration kQuietTime = 100ms;
// A busy connection's input is set aside up to this much, to learn when it was sent.
constexpr size_t kBytesAheadForDates = 1 * kMiB;

bool HasNoInput(const Socket& socket) {
  int unread = 0;
  return ioctl(socket.fd(), FIONREAD, &unread) == 0 && unread == 0;
}

uint64_t BytesRead(const Stream& stream) { return stream.BytesMoved() - stream.BytesSent(); }

}  // namespace

Connection::Connection(Services& services, Parcel parcel)
    : services_(services),
      stream_(services.loop, std::move(parcel.newcomer.socket), std::move(parcel.newcomer.tls),
              *this, Priority::kOrdinary, kSpareBytes),
      session_(std::make_unique<Session>(services.sessions, static_cast<Link&>(*this))),
      account_(services.memory, *this),
      stranger_(services.strangers.Add(*this, parcel.newcomer.accepted_at)) {
  if (parcel.belongings) session_->TakeOver(*std::move(parcel.belongings));
  AskForTurn();
}

Connection::~Connection() {
  services_.unread.Remove(*this);
  services_.strangers.Remove(stranger_);
}

bool Connection::TakesAReservedDescriptor(const Socket& socket) {
  return IsReservedDescriptor(socket, DescriptorLimit());
}

void Connection::OnReady(Readiness ready) {
  // A Unix socket reports a failure as soon as the client closes it, but has its last requests.
  if (ready.read && draining_since_) {
    DiscardInput();
  } else if (ready.read && !broken_ && !services_.memory.IsExceeded()) {
    if (!HasInputWaiting()) {
      AskToRead();
    } else if (ShouldReadAhead()) {
      input_ended_ = !stream_.ReadAhead();
    }
  }
  // Once both sides have ended their output, the rest of the input must still be discarded.
  broken_ |= ready.failed && (!output_ended_ || input_ended_);
  Recount();
  AskForTurn();
}

WorkClass Connection::ClassOfWork() const {
  if (session_->IsBatch()) return WorkClass::kBatch;
  return is_deep_ ? WorkClass::kPipelined : WorkClass::kShort;
}

// Short requests are never left unread: the more of them a turn has, the fuller its packets are.
void Connection::AskToRead() {
  if (IsQueued()) return;
  const WorkClass work = ClassOfWork();
  const Instant now = services_.loop.woke_at();
  if (services_.unread.MustQueue(work, now) && !draining_since_) {
    return services_.unread.Add(*this, work, {}, now);
  }
  services_.unread.NoteReadAtOnce(work, now, now);
  Read();
}

void Connection::ReadInTurn(Duration /*waited*/, Instant /*now*/) {
  if (!broken_ && !services_.memory.IsExceeded()) Read();
  Recount();
  AskForTurn();
}

void Connection::Read() {
  const auto receive = [this](std::string_view input) { return Receive(input); };
  if (session_->stalled()) {
    stream_.Reoffer(receive);
  } else if (session_->CanResume()) {
    session_->Receive({});
  } else if (!draining_since_ || HasInputWaiting()) {
    session_->dates().Advance(BytesRead(stream_));
    input_ended_ |= !stream_.Read(receive, std::max(kReadBytes, stream_.Unconsumed().size()));
  }
}

size_t Connection::Receive(std::string_view input) {
  if (!draining_since_) quiet_since_ = services_.loop.woke_at();
  is_deep_ = input.size() >= kDeepBytes || (is_deep_ && session_->stalled());
  // Only input that piles up is worth a time stamp.
  if (is_deep_ && !std::exchange(stamps_arrivals_, true)) stream_.socket().StampArrivals();
  if (stamps_arrivals_) {
    const EventLoop& loop = services_.loop;
    session_->NoteInputAge(loop.woke_at() - loop.ArrivalOf(stream_.socket().received_at()));
  }
  return session_->Receive(input);
}

void Connection::NoteBacklog() {
  Backlog& backlog = session_->backlog();
  if (HasInputWaiting() || IsQueued()) return backlog.NoteInputWaits();
  if (backlog.IsBehind() && stream_.Unconsumed().empty() && HasNoInput(stream_.socket())) {
    backlog.NoteEmpty(services_.sessions.FullTime(services_.sessions.clock.Now()));
  }
}

void Connection::NoteDates(bool reading) {
  InputDates& dates = session_->dates();
  if (!reading || services_.memory.IsExceeded() ||
      !session_->backlog().NeedsDates(services_.sessions.FullTime(services_.loop.Now()))) {
    return dates.NoteHeldBack();
  }
  const Instant now = services_.sessions.FullTime(services_.sessions.clock.Now());
  if (services_.sessions.pauses.EarliestArrival(now) < now) return dates.NoteHeldBack();
  if (dates.IsDue(now) && HasNoInput(stream_.socket())) {
    dates.NoteEmpty(now, BytesRead(stream_) + stream_.BytesAhead());
  }
}

void Connection::DiscardInput() {
  const std::optional<size_t> count = stream_.socket().Receive(services_.loop.Scratch());
  input_ended_ |= !count;
  if (count > 0) quiet_since_ = services_.loop.Now();
}

// Closing a socket that has unread input, or gets some later, resets the connection. The client
// would lose the replies that are on their way, and might send those writes again.
bool Connection::Lingers(Instant now) {
  if (!draining_since_ || input_ended_) return false;
  if (!std::exchange(output_ended_, true)) stream_.socket().EndOutput();
  return now - quiet_since_ < kQuietTime || stream_.socket().HasUndeliveredOutput();
}

bool Connection::CanResume() const {
  return session_->CanResume() || (HasInputWaiting() && session_->Ready());
}

bool Connection::ShouldReadAhead() {
  const Instant now = services_.loop.Now();
  if (session_->backlog().NeedsDates(services_.sessions.FullTime(now)) &&
      stream_.BytesAhead() < kBytesAheadForDates)
    return true;
  if (!stream_.Blocked()) return false;
  if (read_ahead_.Allows(stream_, now)) return true;
  services_.review_at = std::min(services_.review_at, now + ReadAhead::kReviewInterval);
  return false;
}

void Connection::ReviewReadAhead() {
  if (stream_.BytesAhead() > 0) AskForTurn();
}

bool Connection::FinishTurn(Instant now) {
  if (services_.handover && !broken_ && !draining_since_) HandOver(now);
  if (broken_ || !stream_.Flush() || !MayStay(now)) return false;
  session_->NoteFlushed();
  // Its transaction may have ended, and it must not begin another.
  if (services_.sessions.IsStopping() && !draining_since_) Drain(now);
  if (input_ended_ || draining_since_) session_->NoteEndOfInput();
  const bool answered = session_->Idle() && stream_.Unsent() == 0;
  const bool takes_no_more = (input_ended_ || draining_since_) && !HasInputWaiting();
  if (answered && (session_->Finished() || takes_no_more) &&
      (draining_since_ || stream_.FinishSending())) {
    if (!output_ended_) stream_.EndTls();
    if (!Lingers(now)) return false;
  }

  woken_ = false;
  if (CanResume()) {
    if (!services_.memory.IsExceeded()) AskToRead();
    if (!IsQueued()) AskForTurn();
  } else if (answered && account_.buffered_bytes() > kIdleBytesMax) {
    ReleaseSpareMemory();
  }
  NoteBacklog();
  const bool reading =
      !input_ended_ && (draining_since_ || (HasInputWaiting() ? ShouldReadAhead() : !IsQueued()));
  stream_.SetReading(reading);
  NoteDates(reading && !draining_since_);
  Recount();
  const bool busy = !answered || !stream_.Unconsumed().empty() || session_->HasOpenTransaction();
  account_.NoteTurn(busy || !account_.admitted(), stream_.BytesMoved(), now);
  if ((!session_->Idle() || IsQueued()) && !stream_.Blocked()) account_.NoteKeptWaiting(now);
  return true;
}

bool Connection::IsBulky() const { return account_.buffered_bytes() > 2 * kIdleBytesMax; }

bool Connection::MayStay(Instant now) {
  if (account_.admitted()) {
    return services_.strangers.Review(*this, stranger_, session_->Authenticated(),
                                      HasInputWaiting() ? 0 : stream_.Unconsumed().size(), now);
  }
  if (!session_->Authenticated()) {
    return stream_.Unconsumed().size() + stream_.BytesAhead() + stream_.Unsent() <=
           Strangers<Connection>::kBytesMax;
  }
  services_.strangers.Remove(stranger_);
  if (!TakesAReservedDescriptor(stream_.socket()) && account_.Admit(FixedBytes())) return true;
  if (session_->Idle()) {
    stream_.Output() += "-ERR max number of clients reached\r\n";
    std::ignore = stream_.Flush();
  }
  return false;
}

size_t Connection::FixedBytes() const {
  // An empty queue of requests has room for a few.
  return sizeof(Connection) + sizeof(Session) + 4 * sizeof(RelayedRequest) +
         (stream_.tls() == nullptr ? 0 : TlsSession::kIdleBytes);
}

void Connection::Recount() {
  if (broken_) return;
  account_.SetBuffered(stream_.MemoryBytes() + session_->MemoryBytes() +
                       (account_.admitted() ? 0 : FixedBytes()));
}

// One poll of the library can bring any amount of replies, so the budget is kept after each.
void Connection::Wake() {
  Recount();
  AskForTurn();
  if (services_.memory.IsExceeded()) services_.memory.Reclaim(services_.loop.Now());
}

void Connection::AskForTurn() {
  if (!std::exchange(woken_, true)) services_.woken.push_back(this);
}

void Connection::ReleaseSpareMemory() {
  stream_.ReleaseSpareMemory();
  session_->ReleaseSpareMemory();
  Recount();
}

void Connection::TurnAway() {
  services_.strangers.Remove(stranger_);
  broken_ = true;
  session_->Close();
  // The same poll may fill this room with other replies, before the connection is destroyed.
  stream_.DropOutput();
  AskForTurn();
}

void Connection::HandOver(Instant now) {
  Handover& handover = *services_.handover;
  if (is_moving_ || session_->IsAPassage()) return;
  if (session_->FollowsMoving() && handover.HasSuccessors()) {
    is_moving_ = session_->TellToMove(handover.NextSuccessor());
    return;
  }
  const bool may_end = (!stream_.Output().empty() || handover.IsOverFor(quiet_since_, now)) &&
                       session_->Idle() && stream_.Unconsumed().empty() && !HasInputWaiting();
  if (!may_end || session_->IsInATransaction() || !HasNoInput(stream_.socket())) return;
  stream_.socket().HoldOutputForItsEnd();
  Drain(now);
}

bool Connection::IsPortable() const {
  return account_.admitted() && session_->IsPortable() && session_->Authenticated() &&
         stream_.Unsent() == 0 && stream_.Unconsumed().empty() && stream_.BytesAhead() == 0 &&
         !input_ended_ && !draining_since_ && !broken_ && !woken_;
}

void Connection::Drain(Instant now) {
  if (!draining_since_ && session_->HoldsUpTheStop()) return;
  if (!draining_since_) draining_since_ = quiet_since_ = now;
  drops_input_ahead_ = now - *draining_since_ > kDrainAheadTime;
  AskForTurn();
}

std::unique_ptr<Session> Connection::TakeSession() {
  session_->Close();
  return std::move(session_);
}

}  // namespace gimbal::gateway
