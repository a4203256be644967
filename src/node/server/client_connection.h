#pragma once

// One of a ClientPort's connections. Only client_port.cc includes it.

#include <poll.h>

#include <tuple>

#include "io/net/output_watch.h"
#include "io/net/read_ahead.h"
#include "node/server/callers.h"
#include "node/server/client_port.h"
#include "node/server/held_replies.h"
#include "node/server/placement.h"
#include "scheduler/bursts.h"

namespace gimbal {

class ClientPort::Connection final : private Watcher,
                                     private ClientLink,
                                     private InputQueue::Reader,
                                     private ClientMemory::Holder {
 public:
  Connection(ClientPort& port, ClientSpread::Dealt dealt)
      : port_(port),
        stream_(port.loop_, std::move(dealt.newcomer.socket), std::move(dealt.newcomer.tls), *this),
        accepted_at_(dealt.newcomer.accepted_at),
        caller_(dealt.port < port.shard_.server().shards ? Caller::kClient : Caller::kUnknown),
        session_(port.shard_.Connect(*this, dealt.port)),
        account_(port.shard_.client_memory(), *this) {
    if (dealt.belongings) {
      session_->TakeOver(std::move(*dealt.belongings));
      stream_.Keep(dealt.input);
      input_.stalled = true;
    }
    if (caller_ == Caller::kClient)
      placement_.emplace(*port.spread_, port.shard_.id().shard, dealt, *session_);
    // Only a peer may keep a reserved descriptor, so its holder must soon show that it is one.
    if (!session_->Authenticated() || port.TakesAReservedDescriptor(stream_.socket())) {
      stranger_ = port.strangers_.Add(*this, accepted_at_);
    }
    AskForFlush();
  }

  ~Connection() override {
    port_.unread_.Remove(*this);
    port_.strangers_.Remove(stranger_);
  }

  void TurnAway() {
    port_.strangers_.Remove(stranger_);
    broken_ = true;
    AskForFlush();
  }

  void Resume() { ReadInTurn({}, port_.TurnBegan()); }

  void ReviewReadAhead() {
    if (stream_.BytesAhead() > 0) AskForFlush();
  }

  uint64_t TakeLoad() { return placement_ ? placement_->TakeLoad(*session_) : 0; }
  bool IsMultiplexed() const { return session_->IsMultiplexed(); }
  void WishToMove(uint16_t thread) { placement_->Wish(thread); }

  void LookAtOutput(uint64_t look, LinkBudget::Outputs& outputs) {
    output_watch_.Look(look, stream_, std::max(output_charged_, stream_.BytesSent()), outputs);
  }

  bool resumed() const { return resumed_; }

  // Nothing if its replies must leave now. See Flush() of the port.
  std::optional<Instant> HeldUntil(bool gathers, Instant now) {
    const bool is_short = !stream_.Output().empty() && stream_.Unsent() < HeldReplies::kBytesMax;
    if (!is_short || input_.stalled || broken_) return std::nullopt;
    if (session_->IsProbingItsLibrary()) return held_.Probes(now);
    if (gathers && session_->ExpectsRepliesSoon() && held_.Gathers(bursts_.put_off(), now))
      return Instant{};
    const bool reads_on = session_->Ready() && !input_.ended && !IsQueued() && !bursts_.has_more();
    return reads_on ? held_.AwaitsInput(session_->ReplyGap(), now) : std::nullopt;
  }

  // Returns false when the connection is over.
  bool Flush(Instant now) {
    if (caller_ == Caller::kPeer) {
      port_.on_peer_(std::move(stream_), accepted_at_);
      return false;
    }
    if (IsLeaving() && !broken_) {
      placement_->PassOn(*session_, stream_);
      return false;
    }
    ChargeOutput();
    held_.NoteFlush();
    const bool writable = std::exchange(writable_, false) || !stream_.Blocked();
    if (broken_ || (writable && !stream_.Flush()) || !MayStay(now)) return false;
    session_->NoteOutputTaken();
    SettleAccount(now);
    if (input_.ended) session_->NoteEndOfInput();
    const bool finished =
        session_->Finished() || (input_.ended && !input_.stalled && session_->Idle());
    if (finished && stream_.FinishSending()) {
      stream_.EndTls();
      return false;
    }

    const bool ready = !finished && session_->Ready();
    if (ready) AskToGoOn();
    if (!IsQueued()) port_.loop_.Mute(stream_.socket().fd(), false);
    // A session that is not ready is still offered one read, so that it knows that input waits.
    stream_.SetReading(ready || !input_.stalled ? !input_.ended : ShouldReadAhead());
    woken_ = resumed_ = false;
    return true;
  }

 private:
  // What a connection has read and not yet run stays in its buffer, so this keeps the buffer small.
  static constexpr size_t kReadBytesMax = size_t{16} * 1024;
  // A short request waits behind one such read of a batch job's.
  static constexpr size_t kBatchReadBytesMax = size_t{4} * 1024;

  // Input this short is a request or two. It waits for that of a few other connections in the same
  // turn, so that their records are fetched side by side as a pipeline's are.
  static constexpr size_t kLoneRequestBytesMax = 256;
  static constexpr size_t kGatheredMax = 16;

  // A connection that falls idle with more than this gives it back at once, since only a large
  // request leaves so much behind.
  static constexpr size_t kIdleBytesMax = size_t{64} * 1024;

  // Gimbal's client heeds a refusal's hint, but takes a long silence for a fault, and asks others.
  static constexpr Duration kMultiplexedRefusedAfter = 600ms;
  static constexpr Duration kSwampedRefusedAfter = 100ms;

  struct Input {
    // Whole requests may be waiting in the stream.
    bool stalled = false;
    // The client may have closed only its sending half, and still want its replies.
    bool ended = false;
    // The same, but found by reading ahead: there is input left to run.
    bool ends_ahead = false;
    // The same, but found while it was left unread.
    bool hung_up = false;
  };

  std::string& Output() override { return stream_.Output(); }

  void Wake() override {
    resumed_ = true;
    Recount();
    AskForFlush();
  }

  void Reoffer() override {
    if (input_.stalled) Resume();
  }

  std::string PeerAddress() override { return stream_.socket().PeerAddress(); }
  std::string DialledHost() override {
    return stream_.tls() == nullptr ? "" : stream_.tls()->DialledHost();
  }
  void Disconnect() override { TurnAway(); }
  std::unique_ptr<GatewayLink> DialGateway(ClientState&& client,
                                           GatewayLink::Listener& listener) override {
    return GatewayDuct::Dial(port_.loop_, port_.gateway_, std::move(client), listener);
  }

  void AskForFlush() {
    if (!std::exchange(woken_, true)) port_.woken_.push_back(this);
  }

  WorkClass ClassOfWork() const {
    if (session_->IsBatch()) return WorkClass::kBatch;
    if (!bursts_.IsDeep()) return WorkClass::kShort;
    // A pipeline that is read slowly only takes longer, so it is refused only once others are. Many
    // callers' requests would all be late.
    const LinkBudget& link = port_.link_budget();
    const bool may_be_refused =
        link.IsLimited() && (session_->IsMultiplexed() || link.IsRefusing(port_.TurnBegan()));
    return may_be_refused ? WorkClass::kShort : WorkClass::kPipelined;
  }

  bool IsSwamped() const { return port_.link_budget().IsSwamped(port_.TurnBegan()); }

  // Input that may not be put off must not pass the link's budget by either.
  bool MustRefuse() const {
    return IsRefused() || refused_since_ ||
           (port_.link_budget().IsRefusing(port_.TurnBegan()) && session_->HasNamedAKey() &&
            !MustQueue());
  }

  // Refusals go on until the socket is empty, since what waited at the client is as old.
  void FollowRefusals(Instant now) {
    const bool refuses = IsRefused() || (refused_since_ && port_.link_budget().IsLimited());
    if (!refuses || !(bursts_.has_more() || input_.stalled)) return refused_since_.reset();
    refused_since_ = refused_since_.value_or(now);
    static const bool closes = getenv("CLOSES");
    broken_ |= closes && now - *refused_since_ > 2s;
  }

  uint64_t BytesReplied() const {
    return stream_.BytesSent() + stream_.Unsent() + session_->BytesQueued();
  }

  void ChargeOutput() {
    LinkBudget& link = port_.link_budget();
    const uint64_t due = BytesReplied() + session_->RequestsUnanswered() * link.UsualReplyBytes();
    if (due > output_charged_) link.NoteReplies(due - std::exchange(output_charged_, due));
  }

  size_t RunOnAFullLink(std::string_view input) {
    const bool refuses = MustRefuse();
    const auto answers = [&] { return session_->requests() - session_->RequestsUnanswered(); };
    const uint64_t answers_before = answers();
    const uint64_t bytes_before = BytesReplied();
    // They are short, since they share a full link with the answers.
    if (refuses)
      session_->SetRefusal(IsSwamped() ? "TRYAGAIN 1000 overloaded" : "TRYAGAIN 200 overloaded");
    LinkBudget& link = port_.link_budget();
    const uint64_t requests_before = session_->requests();
    const uint64_t requests_max = refuses ? UINT64_MAX : link.RequestsMax();
    const size_t taken = session_->Receive(input, requests_max);
    session_->SetRefusal({});
    input_.stalled = taken < input.size() && session_->requests() - requests_before >= requests_max;
    const size_t replied = std::max(BytesReplied(), bytes_before) - bytes_before;
    refuses ? link.NoteRefusals(taken, replied) : link.NoteAnswers(answers() - answers_before, replied);
    ChargeOutput();
    return taken;
  }

  // A stranger may be a peer, and has little time to log in. Clients that have given up would use
  // up the descriptors.
  bool MustQueue() const {
    return port_.unread_.MustQueue(ClassOfWork(), port_.TurnBegan()) && account_.admitted() &&
           !input_.hung_up && session_->MayBePutOff();
  }

  void Queue(bool is_rest_of_burst) {
    Instant since = is_rest_of_burst ? bursts_.since() : port_.loop_.woke_at();
    if (session_->IsMultiplexed() && port_.link_budget().IsLimited()) {
      since -= InputQueue::kRefusedAfter -
               (IsSwamped() ? kSwampedRefusedAfter : kMultiplexedRefusedAfter);
    }
    if (refused_since_) since = *refused_since_ - InputQueue::kRefusedAfter;
    port_.unread_.Add(*this, ClassOfWork(), rank_, since);
  }

  void AskToGoOn() {
    if (IsQueued()) return;
    const bool has_read_some = input_.stalled || stream_.BytesAhead() > 0;
    if ((has_read_some || bursts_.has_more()) && MustQueue()) {
      Queue(/*is_rest_of_burst=*/true);
    } else if (has_read_some) {
      port_.resumable_.push_back(this);
    }
  }

  // Returns whether the input is left for a later turn. Most that is queued is read in the same
  // one, so the socket is muted only once the poller has told of it twice.
  bool LeaveUnread() {
    if (IsQueued()) {
      port_.loop_.Mute(stream_.socket().fd(), true);
    } else if (!input_.stalled && MustQueue()) {
      Queue(bursts_.has_more());
    }
    return IsQueued();
  }

  void ReadInTurn(Duration waited, Instant now) override {
    if (IsOutOfMemory()) return AskForFlush();
    const auto receive = [this](std::string_view input) { return Receive(input); };
    if (std::exchange(input_.stalled, false)) {
      bursts_.NoteWait(waited, now);
      stream_.Reoffer(receive);
    } else {
      Read(receive, waited, now);
    }
    FollowRefusals(now);
    Recount();
    AskForFlush();
  }

  void OnReady(Readiness ready) override {
    if (ready.hung_up) {
      input_.hung_up = true;
      port_.unread_.Remove(*this);
    }
    if (ready.read && LeaveUnread()) {
      if (!ready.write && !ready.failed) return;
      ready.read = false;
    }
    broken_ |= ready.failed;
    writable_ |= ready.write;
    // The poller will tell of this input again, after Flush() has made room for it.
    shut_out_ = ready.read && IsOutOfMemory();
    ready.read &= !shut_out_;
    if (ready.read && !input_.stalled) {
      const Instant now = port_.TurnBegan();
      const WorkClass work = ClassOfWork();
      Read([this](std::string_view input) { return ReceiveOrGather(input); }, {}, now);
      port_.unread_.NoteReadAtOnce(work, LastArrival(), now);
    } else if (ready.read && ShouldReadAhead()) {
      input_.ends_ahead = !stream_.ReadAhead();
    }
    Recount();
    AskForFlush();
    if (port_.resumable_.size() >= kGatheredMax) port_.ResumeRead();
  }

  void Read(Stream::Consumer consume, Duration waited, Instant now) {
    LinkBudget& link = port_.link_budget();
    size_t usual_max = session_->IsBatch() ? kBatchReadBytesMax : kReadBytesMax;
    if (link.IsLimited() && !MustRefuse()) usual_max = std::min(usual_max, link.ReadBytesMax());
    const uint64_t before = stream_.BytesMoved();
    bursts_.BeginRead(waited, now);
    const auto consume_unless_deep = [&](std::string_view input) -> size_t {
      // A job's connections all begin at once, so even their first reads must yield.
      input_.stalled = bursts_.TurnsDeep(input.size()) && account_.admitted() && session_->Ready();
      return input_.stalled ? 0 : consume(input);
    };
    // The rest of one large request may come in larger pieces.
    input_.ended =
        !stream_.Read(consume_unless_deep, std::max(usual_max, stream_.Unconsumed().size()));
    const size_t bytes = stream_.BytesMoved() - before;
    link.NoteRequests(bytes);
    bursts_.EndRead(bytes, /*has_more=*/bytes >= usual_max && !input_.ended, LastArrival(), now);
  }

  Instant LastArrival() { return port_.loop_.ArrivalOf(stream_.socket().received_at()); }

  // Input is set aside unparsed, which is cheaper than keeping its replies.
  bool ShouldReadAhead() {
    if (!stream_.Blocked() || input_.ends_ahead) return false;
    if (read_ahead_.Allows(stream_, port_.loop_.Now())) return true;
    port_.review_at_ = std::min(port_.review_at_, port_.loop_.Now() + ReadAhead::kReviewInterval);
    return false;
  }

  size_t ReceiveOrGather(std::string_view input) {
    if (input.size() > kLoneRequestBytesMax || stream_.BytesAhead() > 0) return Receive(input);
    session_->Expect(input);
    input_.stalled = true;
    port_.resumable_.push_back(this);
    return 0;
  }

  bool IsLeaving() const { return placement_ && placement_->IsLeaving(); }

  size_t Receive(std::string_view input) {
    if (caller_ == Caller::kUnknown) caller_ = WhoSends(input);
    if (placement_) placement_->Review(*session_, stream_, input, port_.shard_.client_memory());
    if (caller_ != Caller::kClient || IsLeaving()) return 0;
    Meters& meters = port_.shard_.meters();
    const Duration put_off = bursts_.put_off();
    const uint64_t before = session_->requests();
    const uint64_t writes_before = session_->writes();
    meters.BeginInput(std::min(LastArrival(), port_.TurnBegan() - put_off));
    session_->NotePutOff(put_off);
    const size_t taken =
        port_.link_budget().IsLimited() ? RunOnAFullLink(input) : session_->Receive(input);
    held_.NoteInput();
    if (session_->ReplyGap() > Duration{}) port_.beat_.NoteCompany();
    meters.EndInput();
    const uint64_t requests = session_->requests() - before;
    port_.unread_.CountRequests(ClassOfWork(), requests, put_off);
    bursts_.NoteRequests(requests, session_->writes() - writes_before, session_->IsMultiplexed());
    input_.stalled |= taken < input.size() && !session_->Ready();
    return taken;
  }

  // A connection is admitted once it is known for a client's, so that a crowd keeps no peer out.
  bool MayStay(Instant now) {
    if (account_.admitted()) {
      return port_.strangers_.Review(*this, stranger_, session_->Authenticated(),
                                     input_.stalled ? 0 : stream_.Unconsumed().size(), now);
    }
    if (!session_->Authenticated()) {
      const size_t buffered = stream_.Unconsumed().size() + stream_.BytesAhead() + stream_.Unsent();
      return buffered <= Strangers<Connection>::kBytesMax;
    }
    const bool is_reserved = port_.TakesAReservedDescriptor(stream_.socket());
    if (!is_reserved) port_.strangers_.Remove(stranger_);
    if (caller_ != Caller::kClient) return true;
    if (!is_reserved) {
      if (account_.Admit(FixedBytes())) return true;
      port_.Warn(
          "there is no memory for more connections: closing new ones (see "
          "gimbal_memory_client_limit_bytes)");
    }
    if (session_->Idle()) {
      stream_.Output() += "-ERR max number of clients reached\r\n";
      std::ignore = stream_.Flush();
    }
    return false;
  }

  bool IsOutOfMemory() const { return port_.shard_.client_memory().IsExceeded(); }

  size_t FixedBytes() const {
    return sizeof(Connection) + sizeof(Session) + (stream_.tls() ? TlsSession::kIdleBytes : 0);
  }

  void Recount() {
    account_.SetBuffered(stream_.MemoryBytes() + session_->MemoryBytes() +
                         (account_.admitted() ? 0 : FixedBytes()));
  }

  void SettleAccount(Instant now) {
    Recount();
    const bool answered = stream_.Unsent() == 0 && session_->Idle() && !input_.stalled;
    if (answered && account_.buffered_bytes() > kIdleBytesMax) ReleaseSpareMemory();
    // Its input still waits for the server, so it has not had its turn.
    if (std::exchange(shut_out_, false)) return;
    const bool busy = !answered || !stream_.Unconsumed().empty() ||
                      session_->HasOpenTransaction() || !account_.admitted();
    account_.NoteTurn(busy, stream_.BytesMoved(), now);
    const bool is_kept_waiting = IsQueued() || session_->AwaitsTheShard();
    if (is_kept_waiting && !stream_.Blocked()) account_.NoteKeptWaiting(now);
  }

  void ReleaseSpareMemory() override {
    stream_.ReleaseSpareMemory();
    session_->ReleaseSpareMemory();
    Recount();
  }

  bool AwaitsItsTurn() override {
    // One whose replies are unread is stalled, however much more it sends.
    pollfd wanted{.fd = stream_.socket().fd(), .events = POLLIN};
    if (stream_.Blocked()) wanted.events = POLLOUT;
    return poll(&wanted, 1, 0) > 0 && wanted.revents == wanted.events;
  }

  void Evict() override {
    port_.Warn(
        "client buffers are full: closing the connections that hold them (see "
        "gimbal_memory_client_limit_bytes)");
    TurnAway();
  }

  ClientPort& port_;
  Stream stream_;
  const Instant accepted_at_;
  // Nothing at a backup's port, whose connections stay with that shard.
  std::optional<Placement> placement_;
  Caller caller_;
  HeldReplies held_;
  // Since the last flush, a request that had to wait has been answered.
  bool resumed_ = false;
  Input input_;
  Bursts bursts_;
  const InputQueue::Rank rank_{HashOfHost(stream_.socket().PeerAddress()), ++port_.accepted_};
  ReadAhead read_ahead_;
  OutputWatch output_watch_;
  uint64_t output_charged_ = 0;
  std::optional<Instant> refused_since_;
  // It is among the port's `woken_` or `gathering_`.
  bool woken_ = false;
  // The poller has said so since the last flush.
  bool writable_ = false;
  // Since the last flush, its input was left unread for lack of memory.
  bool shut_out_ = false;
  bool broken_ = false;
  Strangers<Connection>::Place stranger_;
  std::unique_ptr<Session> session_;
  ClientMemory::Account account_;
};

}  // namespace gimbal
