#include "io/peer/peer_link.h"

#include <spdlog/spdlog.h>

#include <functional>

#include "wire/codec.h"

namespace gimbal {
namespace {

// Left to itself TCP doubles its waits, and would stay silent for seconds after a partition has
// healed. These give up early instead, and the next message dials again. A bulk stream gets longer
// because its reader may rightly keep it waiting.
constexpr Duration kConnectMax = 300ms;
constexpr Duration kUrgentSilenceMax = 600ms;
constexpr Duration kBulkSilenceMax = 1500ms;

// A patient dial allows each of its round trips as long as an open link would.
constexpr int kRoundTripsToOpenMax = 4;

constexpr Duration kHelloWaitMax = 5s;
constexpr size_t kHandshakeReadBytesMax = 4096;
// In one turn. Turns grow with the shard's tablets and requests, and a link that was read only once
// in each would fall ever further behind.
constexpr size_t kUrgentReadBytesMax = size_t{1024} * 1024;
// A whole chunk or two, each of which is then checked while it is still in the cache.
constexpr size_t kBulkReadBytesMax = size_t{512} * 1024;
// Many short messages, or the start of a long one, which is then copied.
constexpr size_t kBytesPastAFrame = 4096;

// Of what has skipped the queue. Bulk windows are far smaller, so only a stuck peer can fill it.
constexpr size_t kBacklogBytesMax = 2 * kFramePayloadBytesMax;

// A busy turn's ordinary messages, which are spared the queue and its copy.
constexpr size_t kUnqueuedBytesMax = size_t{128} * 1024;

// Links are few and busy: keep buffers that a window of chunks fits in.
constexpr size_t kSpareBytes = size_t{1024} * 1024;

// A send costs as much as several requests, whatever it carries up to about this size.
constexpr size_t kGatheredBytesMax = size_t{16} * 1024;

Urgency UrgencyOf(const Message& message) {
  if (const auto* append = std::get_if<Append>(&message)) {
    if (append->can_wait) return Urgency::kCanWait;
    return append->entries.empty() ? Urgency::kPrompt : Urgency::kSoon;
  }
  const auto* ack = std::get_if<Ack>(&message);
  if (ack == nullptr) return Urgency::kNow;
  return ack->can_wait ? Urgency::kCanWait : Urgency::kPrompt;
}

// These are short, and a peer takes their delay for a failure or holds its writes for them.
bool Overtakes(const Message& message) {
  return std::holds_alternative<Ping>(message) || std::holds_alternative<Pong>(message) ||
         std::holds_alternative<Ack>(message);
}

Duration SilenceMax(Lane lane) {
  return lane == Lane::kUrgent ? kUrgentSilenceMax : kBulkSilenceMax;
}

}  // namespace

PeerLink::PeerLink(EventLoop& loop, Socket socket, Owner& owner, const PeerSecurity& security,
                   const std::optional<Hello>& hello)
    : loop_(loop),
      owner_(owner),
      // Peers are known by the secret and not by their hosts' names, which are not checked.
      stream_(loop, std::move(socket), hello ? security.tls.Dial("") : security.tls.Accept(), *this,
              Priority::kOrdinary, kSpareBytes),
      handshake_(hello ? Handshake(security.secret, *hello, stream_.Output())
                       : Handshake(security.secret, std::bind_front(&Owner::IsForUs, &owner))),
      connect_by_(loop.Now() + kConnectMax),
      open_by_(loop.Now() + (hello ? kConnectMax + SilenceMax(hello->lane) : kHelloWaitMax)),
      connecting_(hello.has_value()) {
  if (!hello) return;
  Introduce(hello->to, hello->lane);
  AskForFlush();
}

PeerLink::PeerLink(EventLoop& loop, Stream stream, Instant accepted_at, Owner& owner,
                   const PeerSecurity& security)
    : loop_(loop),
      owner_(owner),
      stream_(std::move(stream)),
      handshake_(security.secret, std::bind_front(&Owner::IsForUs, &owner)),
      open_by_(accepted_at + kHelloWaitMax) {
  stream_.PassTo(*this, kSpareBytes);
}

void PeerLink::Introduce(NodeId peer, Lane lane) {
  introduced_ = true;
  peer_ = peer;
  lane_ = lane;
  stream_.socket().LimitDeliveryTime(SilenceMax(lane));
  if (lane == Lane::kBulk) {
    pace_ = std::make_unique<LinkPace>();
    return;
  }
  loop_.SetPriority(stream_.socket().fd(), Priority::kUrgent);
  stream_.socket().LimitUnsent(2 * SendQueue::kPieceBytes);
}

bool PeerLink::MaySkipQueue(const Message& message) const {
  if (!handshake_.MaySend()) return false;
  if (Overtakes(message)) return true;
  return queue_.empty() &&
         (lane_ == Lane::kBulk || stream_.Unsent() + EncodedBytes(message) <= kUnqueuedBytesMax);
}

void PeerLink::Send(const Message& message) {
  if (stream_.Unsent() > kBacklogBytesMax) return Close();
  MaySkipQueue(message) ? AppendFrame(message, stream_.Output()) : queue_.Push(message);
  const bool is_small = queue_.empty() && stream_.Unsent() < kGatheredBytesMax;
  if (!stream_.Blocked()) AskForFlush(is_small ? UrgencyOf(message) : Urgency::kNow);
}

void PeerLink::AskForFlush(Urgency urgency) {
  urgency_ = std::max(urgency_, urgency);
  if (!std::exchange(flush_asked_, true)) owner_.OnOutput(*this);
}

void PeerLink::Flush() {
  flush_asked_ = false;
  urgency_ = Urgency::kCanWait;
  flushed_at_ = loop_.Now();
  if (pace_ != nullptr && !closed_) KeepPace();
  if (closed_ || !stream_.Flush()) return Close();
  if (pace_ != nullptr) pace_->NoteOutput();
  if (stream_.HasSent()) connecting_ = false;
  while (!queue_.empty() && handshake_.done() && stream_.Unsent() == 0) {
    if (queue_.HoldsALog()) log_moved_at_ = flushed_at_;
    queue_.PopFrames(stream_.Output());
    if (!stream_.Flush()) return Close();
  }
}

// The kernel is given only a little ahead, so that a backlog brings the link here often enough.
void PeerLink::KeepPace() {
  if (!pace_->WantsSample(loop_.Now())) return;
  pace_->SetThrifty(owner_.IsShortOfCpuTime());
  Socket& socket = stream_.socket();
  if (!pace_->OnSample(TcpProgressOf(socket), stream_.Blocked(), loop_.Now())) return;
  socket.Pace(pace_->bytes_per_second(), pace_->BurstBytes());
  socket.LimitUnsent(pace_->UnsentBytes());
}

bool PeerLink::WatchPace() {
  if (pace_ == nullptr || closed_ || !pace_->WantsWatching()) return false;
  KeepPace();
  return true;
}

void PeerLink::OnReady(Readiness ready) {
  if (closed_) return;
  if (ready.write) AskForFlush();
  if (!introduced_) stream_.Reoffer([this](std::string_view input) { return TakeFrames(input); });
  if (!ready.read && !ready.failed) return;
  if (!handshake_.done()) return Read(kHandshakeReadBytesMax);
  const size_t piece = loop_.Scratch().size();
  if (lane_ == Lane::kBulk) return owner_.HasTimeForBulkData() ? ReadBulkFrames() : Read(piece);
  for (size_t left = kUrgentReadBytesMax / piece; left > 0; --left) {
    const uint64_t moved = stream_.BytesMoved();
    Read(piece);
    if (closed_ || stream_.BytesMoved() - moved < piece) break;
  }
}

// Each read ends just past a frame, so a long one gets a buffer of its own, which can be held.
void PeerLink::ReadBulkFrames() {
  const uint64_t enough = stream_.BytesMoved() + kBulkReadBytesMax;
  for (uint64_t moved = stream_.BytesMoved(); !closed_ && moved < enough;) {
    const size_t bytes =
        std::min(BytesToEndOfFrame(stream_.Unconsumed()), kBulkReadBytesMax) + kBytesPastAFrame;
    if (!stream_.ReadOn([this](std::string_view input) { return TakeFrames(input); }, bytes)) {
      return OnInputEnded();
    }
    const size_t got = stream_.BytesMoved() - moved;
    if (got < std::min(bytes, loop_.Scratch().size())) return;
    moved += got;
  }
}

void PeerLink::Read(size_t bytes_max) {
  if (!stream_.Read([this](std::string_view input) { return TakeFrames(input); }, bytes_max)) {
    OnInputEnded();
  }
}

void PeerLink::OnInputEnded() {
  const TlsSession* tls = stream_.tls();
  if (tls != nullptr && !tls->error().empty()) owner_.OnRefused(*this, tls->error());
  Close();
}

size_t PeerLink::TakeFrames(std::string_view input) {
  std::string_view rest = input;
  while (!closed_) {
    std::string_view payload;
    const FrameStatus status =
        TakeFrame(rest, handshake_.done() ? kFramePayloadBytesMax : kHandshakeBytesMax, payload);
    if (status == FrameStatus::kPartial) break;
    if (status == FrameStatus::kWhole && TakePayload(payload)) continue;
    if (introduced_ && handshake_.done()) {
      spdlog::warn("a peer sent a damaged message; closing its connection");
    }
    Close();
  }
  return input.size() - rest.size();
}

bool PeerLink::TakePayload(std::string_view payload) {
  if (!handshake_.done()) return TakeHandshake(payload);
  const std::optional<Message> message = DecodeMessage(payload);
  const Piece* piece = message ? std::get_if<Piece>(&*message) : nullptr;
  return piece != nullptr ? TakePiece(*piece) : Deliver(message, payload);
}

bool PeerLink::TakePiece(const Piece& piece) {
  if (joined_.size() + piece.bytes.size() > kMessageBytesMax) return false;
  joined_ += piece.bytes;
  if (!piece.last) return true;
  const bool sound = Deliver(DecodeMessage(joined_), joined_);
  joined_.clear();
  if (joined_.capacity() > 2 * kSpareBytes) joined_.shrink_to_fit();
  return sound;
}

bool PeerLink::Deliver(const std::optional<Message>& message, std::string_view encoded) {
  if (!message) return handshake_.peer_format() > OwnFormat() && IsUnknownMessage(encoded);
  owner_.OnMessage(*this, *message);
  return true;
}

bool PeerLink::TakeHandshake(std::string_view payload) {
  const TlsSession* tls = stream_.tls();
  if (!handshake_.Take(payload, tls == nullptr ? "" : tls->Binding(), stream_.Output())) {
    if (!handshake_.refusal().empty()) owner_.OnRefused(*this, handshake_.refusal());
    Flush();  // The answer lets the dialer say why, too.
    return false;
  }
  AskForFlush();
  if (!handshake_.done() || introduced_) return true;
  const Hello& hello = handshake_.hello();
  owner_.OnHello(*this, hello);
  Introduce(hello.from, hello.lane);
  return true;
}

bool PeerLink::IsOpen() const {
  return handshake_.MaySend() && (stream_.tls() == nullptr || stream_.tls()->Established());
}

void PeerLink::BePatient() {
  connect_by_ = loop_.Now() + kUrgentSilenceMax;
  open_by_ = loop_.Now() + kRoundTripsToOpenMax * kUrgentSilenceMax;
}

bool PeerLink::IsOverdue(Instant now) const {
  return (!IsOpen() && now > open_by_) || (connecting_ && now > connect_by_);
}

void PeerLink::CheckProgress(Instant now) {
  if (!IsOpen() && now > open_by_) Close();
  if (connecting_ && now > connect_by_) {
    Flush();  // It may have connected while this thread was kept from running.
    if (connecting_) Close();
  }
}

LinkCounts PeerLink::TakeCounts(Duration congested_tick) {
  const TcpCounts total = TcpCountsOf(stream_.socket());
  // The total falls when a segment that was taken for lost turns out to have arrived.
  const auto lost = std::max(0, static_cast<int32_t>(total.segments_lost - counted_.segments_lost));
  const LinkCounts counts{.segments = total.segments - counted_.segments,
                          .segments_lost = static_cast<uint32_t>(lost),
                          .bytes = total.bytes - counted_.bytes};
  counted_ = {total.bytes, total.segments, counted_.segments_lost + counts.segments_lost};
  SetQuickResends(
      quick_resends_.AreWanted(counts.segments, counts.segments_lost, congested_tick, loop_.Now()));
  return counts;
}

void PeerLink::SetQuickResends(bool on) {
  if (on == usual_resend_time_.has_value()) return;
  Socket& socket = stream_.socket();
  const Duration usual = on ? socket.LeastResendTime() : *usual_resend_time_;
  if (usual > QuickResends::kTime) socket.SetLeastResendTime(on ? QuickResends::kTime : usual);
  usual_resend_time_ = on ? std::optional(usual) : std::nullopt;
}

void PeerLink::Close() {
  if (!std::exchange(closed_, true)) owner_.OnClosed(*this);
}

}  // namespace gimbal
