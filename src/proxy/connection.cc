#include "proxy/connection.h"

#include <algorithm>
#include <tuple>
#include <utility>

#include "base/bytes.h"

namespace gimbal::proxy {
namespace {

// Several auctions. The rest of one large request may come in larger pieces.
constexpr size_t kReadBytes = 16 * kKiB;
// Enough to keep the output buffer of an auction for the next one.
constexpr size_t kSpareBytes = 32 * kKiB;
constexpr size_t kIdleBytesMax = 128 * kKiB;

}  // namespace

Connection::Connection(Services& services, Socket socket, std::unique_ptr<TlsSession> tls)
    : services_(services),
      stream_(services.loop, std::move(socket), std::move(tls), *this, Priority::kOrdinary,
              kSpareBytes),
      session_(std::make_unique<Session>(services.sessions, static_cast<Link&>(*this))),
      account_(services.memory, *this),
      stranger_(services.strangers.Add(*this, services.loop.Now())) {
  AskForTurn();
}

// The kernel gives out the lowest number that is free, so the highest eighth is the reserve.
bool Connection::TakesAReservedDescriptor(const Socket& socket) {
  return static_cast<size_t>(socket.fd()) >= DescriptorLimit() / 8 * 7;
}

void Connection::OnReady(Readiness ready) {
  // A Unix socket reports a failure as soon as the client closes it, but has its last requests.
  if (ready.read && !broken_ && !services_.memory.IsExceeded()) {
    if (!HasInputWaiting()) {
      Read();
    } else if (ShouldReadAhead()) {
      input_ended_ = !stream_.ReadAhead();
    }
  }
  broken_ |= ready.failed;
  Recount();
  AskForTurn();
}

void Connection::Read() {
  input_ended_ |= !stream_.Read([this](std::string_view input) { return session_->Receive(input); },
                                std::max(kReadBytes, stream_.Unconsumed().size()));
}

bool Connection::CanResume() const {
  return session_->CanResume() || (HasInputWaiting() && session_->Ready());
}

void Connection::Resume() {
  if (session_->stalled()) {
    stream_.Reoffer([this](std::string_view input) { return session_->Receive(input); });
  } else if (session_->CanResume()) {
    session_->Receive({});
  } else {
    Read();
  }
}

// Some clients send a whole pipeline before they read any reply, and would wait for the proxy while
// it waits for them. Such a pipeline is set aside, within the clients' budget of memory.
bool Connection::ShouldReadAhead() const { return stream_.Blocked(); }

bool Connection::FinishTurn(Instant now) {
  if (broken_ || !stream_.Flush() || !MayStay()) return false;
  const bool answered = session_->Idle() && stream_.Unsent() == 0;
  if (answered && (session_->Finished() || (input_ended_ && !HasInputWaiting()))) return false;

  woken_ = false;
  if (CanResume()) {
    if (!services_.memory.IsExceeded()) Resume();
    AskForTurn();
  } else if (answered && account_.buffered_bytes() > kIdleBytesMax) {
    ReleaseSpareMemory();
  }
  stream_.SetReading(!input_ended_ && (!HasInputWaiting() || ShouldReadAhead()));
  Recount();
  const bool busy = !answered || !stream_.Unconsumed().empty() || session_->HasOpenTransaction();
  account_.NoteTurn(busy || !account_.admitted(), stream_.BytesMoved(), now);
  if (!session_->Idle() && !stream_.Blocked()) account_.NoteKeptWaiting(now);
  return true;
}

bool Connection::IsBulky() const { return account_.buffered_bytes() > 2 * kIdleBytesMax; }

bool Connection::MayStay() {
  if (account_.admitted()) return true;
  if (!session_->Authenticated() || (stream_.tls() != nullptr && !stream_.tls()->Established())) {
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
  std::string().swap(stream_.Output());
  AskForTurn();
}

void Connection::Drain() {
  input_ended_ = true;
  AskForTurn();
}

std::unique_ptr<Session> Connection::TakeSession() {
  session_->Close();
  return std::move(session_);
}

}  // namespace gimbal::proxy
