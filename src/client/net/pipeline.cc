#include "client/net/pipeline.h"

#include <sys/epoll.h>
#include <sys/socket.h>
#include <unistd.h>

#include <cerrno>
#include <utility>

#include "client/net/remote.h"

namespace gimbal::client {

Pipeline::Pipeline(Reactor& reactor, Remote& remote)
    : reactor_(reactor), remote_(remote), window_opens_(reactor, [this] { FlushSoon(); }) {}

Pipeline::~Pipeline() {
  if (socket_ >= 0) close(socket_);
}

void Pipeline::Open() {
  if (std::exchange(opened_, true)) return;
  for (const std::string& command : remote_.greeting()) SendAside(command, Reactor::Now());
  FlushSoon();
}

void Pipeline::Send(Request& request, Instant now) { Queue(&request, request.encoded, now); }

void Pipeline::SendAside(std::string_view encoded, Instant now) { Queue(nullptr, encoded, now); }

void Pipeline::Queue(Request* request, std::string_view encoded, Instant now) {
  Open();
  gathered_ += encoded;
  ++gathered_count_;
  awaited_.push_back({request, now});
  FlushSoon();
}

void Pipeline::FlushSoon() {
  if (!std::exchange(flush_due_, true)) reactor_.FlushSoon(*this);
}

void Pipeline::Flush() {
  flush_due_ = false;
  if (!opened_) return;
  if (socket_ < 0) {
    const std::optional<int> socket = remote_.Connect();
    if (!socket) return;
    socket_ = *socket;
    tls_ = remote_.StartTls();
    if (socket_ < 0 || !reactor_.Watch(socket_, *this)) return Fail();
  }
  if (gathered_count_ > 0) Release();
  if (!Write()) Fail();
}

Instant Pipeline::GathersUntil() const {
  if (!remote_.gathers()) return Instant::min();
  return window_.ClosedUntil(awaited_.size() - gathered_count_, gathered_.size());
}

void Pipeline::Release() {
  const Instant now = Reactor::Now();
  if (IsGathering(now)) return window_opens_.SetNoLaterThan(GathersUntil());
  window_opens_.Cancel();
  window_.NoteSent(now);
  awaited_.back().left = now;
  gathered_count_ = 0;
  if (output_.empty()) return output_.swap(gathered_);
  output_ += gathered_;
  gathered_.clear();
}

void Pipeline::OnReady(uint32_t epoll_events) {
  const bool closing = epoll_events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR);
  if ((closing || (epoll_events & EPOLLIN)) && !Read(closing)) return Fail();
  const bool tls_has_more = tls_ != nullptr && (!encrypted_.empty() || tls_->HasHandshakeOutput());
  if (gathered_count_ > 0 || !output_.empty() || tls_has_more) FlushSoon();
}

bool Pipeline::Write() {
  if (tls_ != nullptr && !tls_->Encrypt(output_, encrypted_)) return false;
  std::string& bytes = tls_ == nullptr ? output_ : encrypted_;
  if (bytes.empty()) return true;
  const ssize_t size = send(socket_, bytes.data(), bytes.size(), MSG_NOSIGNAL);
  if (size < 0) return errno == EAGAIN;
  wrote_ |= tls_ == nullptr || tls_->Established();
  bytes.erase(0, static_cast<size_t>(size));
  return true;
}

bool Pipeline::Read(bool until_closed) {
  const std::span<char> buffer = reactor_.read_buffer();
  while (true) {
    const ssize_t size = recv(socket_, buffer.data(), buffer.size(), 0);
    if (size <= 0) return size < 0 && errno == EAGAIN;
    if (!Take({buffer.data(), static_cast<size_t>(size)})) return false;
    // A short read emptied the socket, which saves the call that would only say so.
    if (static_cast<size_t>(size) < buffer.size() && !until_closed) return true;
  }
}

bool Pipeline::Take(std::string_view input) {
  if (tls_ != nullptr) {
    if (!tls_->Decrypt(input, [this](std::string_view plain) { partial_reply_ += plain; }))
      return false;
  } else if (partial_reply_.empty()) {
    if (!Deliver(input)) return false;
    partial_reply_ = input;
    return true;
  } else {
    partial_reply_ += input;
  }
  input = partial_reply_;
  if (!Deliver(input)) return false;
  partial_reply_.erase(0, partial_reply_.size() - input.size());
  return true;
}

bool Pipeline::Deliver(std::string_view& input) {
  const Instant now = Reactor::Now();
  while (!input.empty()) {
    const RespRead read = ReadResp(input, reply_);
    if (read.status == RespRead::Status::kIncomplete) break;
    if (read.status == RespRead::Status::kMalformed || depth() == gathered_count_) return false;
    input.remove_prefix(read.size);
    const auto [request, sent, left] = awaited_.front();
    awaited_.pop_front();
    if (left) window_.NoteAnswered(now - *left);
    if (request == nullptr) {
      remote_.NoteAsideAnswered(sent);
      continue;
    }
    if (!request->IsWrite()) remote_.NoteHeard();
    request->owner.OnReply(*request, remote_, reply_, now - sent);
  }
  return true;
}

void Pipeline::Fail() {
  if (socket_ >= 0) close(socket_);
  socket_ = -1;
  opened_ = false;
  window_ = {};
  gathered_.clear();
  gathered_count_ = 0;
  output_.clear();
  encrypted_.clear();
  partial_reply_.clear();
  const bool sent = std::exchange(wrote_, false);
  remote_.NoteBroken(tls_ == nullptr ? "" : tls_->error());
  tls_.reset();
  for (const Attempt& attempt : std::exchange(awaited_, {})) {
    if (attempt.request != nullptr)
      attempt.request->owner.OnBroken(*attempt.request, remote_, sent);
  }
}

}  // namespace gimbal::client
