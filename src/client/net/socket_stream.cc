#include "client/net/socket_stream.h"

#include <linux/sockios.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/epoll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstring>
#include <utility>

#include "client/buffers.h"
#include "io/system_clock.h"

namespace gimbal::client {
namespace {

// A server may send faster than the client reads, and must not keep it from its other connections.
constexpr size_t kReadBytesPerPollMax = size_t{1} << 20;

constexpr Duration kLookUpPoll = 1ms;
// A host that has restarted may have a new address, but the old one beats waiting for slow DNS.
constexpr Duration kLookUpTimeout = 50ms;

// A host that vanished sends no reset; the kernel gives its connections up after this long.
constexpr int kUnacknowledgedMsMax = 10'000;
constexpr int kKeepAliveSeconds = 10;

constexpr Duration kPathCheckInterval = 200ms;
static_assert(kPathCheckInterval < RedialRation::kFreeTime);
// On a short link the third comes after 1.4 s, and the next would come after 3 s.
constexpr int kRetransmissionsMax = 3;
// The first comes after 1 s.
constexpr int kRetransmissionsOfADialMax = 1;

void SetOption(int socket, int level, int option, int value) {
  setsockopt(socket, level, option, &value, sizeof value);
}

tcp_info InfoOf(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

// As recv(). `age` is how long the input has waited in the kernel, which is the caller's delay and
// not the server's.
ssize_t ReceiveStamped(int socket, std::span<char> buffer, Duration& age) {
  iovec piece{buffer.data(), buffer.size()};
  alignas(cmsghdr) char control[CMSG_SPACE(sizeof(timespec))];
  msghdr message{
      .msg_iov = &piece, .msg_iovlen = 1, .msg_control = control, .msg_controllen = sizeof control};
  const ssize_t size = recvmsg(socket, &message, 0);
  if (const cmsghdr* header = size > 0 ? CMSG_FIRSTHDR(&message) : nullptr) {
    timespec stamp{};
    std::memcpy(&stamp, CMSG_DATA(header), sizeof stamp);
    age = std::max<Duration>(SystemClock::Since1970() - FromTimespec(stamp), 0ns);
  }
  return size;
}

}  // namespace

SocketStream::SocketStream(Reactor& reactor, Listener& listener)
    : reactor_(reactor),
      listener_(listener),
      look_up_check_(reactor, [this] { OnReady(EPOLLOUT); }),
      input_left_(reactor, [this] { OnReady(EPOLLIN); }),
      path_check_(reactor, [this] { CheckPath(); }) {}

SocketStream::~SocketStream() {
  if (socket_ >= 0) close(socket_);
}

void SocketStream::Open(Target target) {
  target_ = std::move(target);
  const std::string& name = target_.certified_host.empty() ? target_.host : target_.certified_host;
  tls_ = reactor_.TlsWith(target_.tls_ca_file).DialOrResume(name, target_.port);
}

bool SocketStream::Send(std::string& bytes) {
  output_.empty() ? output_.swap(bytes) : void(output_ += bytes);
  bytes.clear();
  return Write();
}

void SocketStream::Close() {
  if (socket_ >= 0) close(std::exchange(socket_, -1));
  has_sent_ = watches_path_ = is_dialling_ = false;
  tls_.reset();
  output_.clear();
  encrypted_.clear();
  bytes_sent_ = 0;
  look_up_began_.reset();
  for (auto* alarm : {&look_up_check_, &input_left_, &path_check_}) alarm->Cancel();
}

void SocketStream::OnReady(uint32_t epoll_events) {
  const bool closing = epoll_events & (EPOLLRDHUP | EPOLLHUP | EPOLLERR);
  const bool has_input = closing || (epoll_events & EPOLLIN);
  if (std::exchange(is_dialling_, false) && !closing) {
    // The kernel has none if it cannot tell which of several tries was answered.
    if (const Duration round_trip = InfoOf(socket_).tcpi_rtt * 1us; round_trip > 0ns)
      reactor_.redials().NoteDial(round_trip, Reactor::Now());
  }
  if ((has_input && !Read(closing)) || !Write()) listener_.OnEnded();
}

bool SocketStream::AwaitsLookUp() {
  const Endpoint endpoint{target_.host, target_.port};
  const bool known = reactor_.resolver().Find(endpoint).has_value();
  const std::optional<Duration> running = reactor_.resolver().LookingUpFor(endpoint);
  if (!running) return false;
  // If the caller polls seldom, each answer is stale when it is seen and a new look-up begins.
  const Instant now = Reactor::Now();
  if (!look_up_began_) look_up_began_ = now - *running;
  if (known && now - *look_up_began_ >= kLookUpTimeout) return false;
  look_up_check_.SetNoLaterThan(now + kLookUpPoll);
  return true;
}

bool SocketStream::Connect() {
  const std::optional<Address> address =
      reactor_.resolver().Find({target_.host, target_.port}, target_.address);
  if (!address) return false;
  socket_ = socket(address->storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0);
  if (socket_ < 0) return false;
  SetOption(socket_, IPPROTO_TCP, TCP_NODELAY, 1);
  if (getenv("XRTO") && target_.is_timed) SetOption(socket_, IPPROTO_TCP, 45, 8000);
  SetOption(socket_, IPPROTO_TCP, TCP_USER_TIMEOUT, kUnacknowledgedMsMax);
  SetOption(socket_, IPPROTO_TCP, TCP_KEEPIDLE, kKeepAliveSeconds);
  SetOption(socket_, IPPROTO_TCP, TCP_KEEPINTVL, kKeepAliveSeconds);
  SetOption(socket_, SOL_SOCKET, SO_KEEPALIVE, 1);
  if (target_.is_timed) SetOption(socket_, SOL_SOCKET, SO_TIMESTAMPNS, 1);
  is_dialling_ = true;
  return (connect(socket_, address->get(), address->size) == 0 || errno == EINPROGRESS) &&
         reactor_.Watch(socket_, *this);
}

bool SocketStream::Write() {
  if (socket_ < 0) {
    if (AwaitsLookUp()) return true;
    if (!Connect()) return false;
  }
  if (tls_ != nullptr && !tls_->Encrypt(output_, encrypted_)) return false;
  std::string& bytes = tls_ == nullptr ? output_ : encrypted_;
  if (bytes.empty()) return true;
  WatchPath();
  const ssize_t size = send(socket_, &bytes[bytes_sent_], bytes.size() - bytes_sent_, MSG_NOSIGNAL);
  if (size < 0) return errno == EAGAIN;
  has_sent_ |= tls_ == nullptr || tls_->Established();
  bytes_sent_ += static_cast<size_t>(size);
  if (bytes_sent_ >= bytes.size() / 2) bytes.erase(0, std::exchange(bytes_sent_, 0));
  ReleaseIfLarge(output_);
  ReleaseIfLarge(encrypted_);
  return true;
}

bool SocketStream::Read(bool until_closed) {
  const std::span<char> buffer = reactor_.read_buffer();
  for (size_t total = 0; until_closed || total < kReadBytesPerPollMax; total += buffer.size()) {
    Duration age{};
    const ssize_t size = target_.is_timed ? ReceiveStamped(socket_, buffer, age)
                                          : recv(socket_, buffer.data(), buffer.size(), 0);
    if (size <= 0) return size < 0 && errno == EAGAIN;
    if (!Take({buffer.data(), static_cast<size_t>(size)}, age)) return false;
    // A short read emptied the socket, which saves the call that would only say so.
    if (static_cast<size_t>(size) < buffer.size() && !until_closed) return true;
  }
  input_left_.SetNoLaterThan(Reactor::Now());
  return true;
}

bool SocketStream::Take(std::string_view input, Duration age) {
  if (tls_ == nullptr) return listener_.OnBytes(input, age);
  decrypted_.clear();
  const bool goes_on =
      tls_->Decrypt(input, [this](std::string_view plain) { decrypted_ += plain; });
  return (decrypted_.empty() || listener_.OnBytes(decrypted_, age)) && goes_on;
}

void SocketStream::WatchPath() {
  if (!target_.leaves_dead_paths || std::exchange(watches_path_, true)) return;
  path_check_.Set(Reactor::Now() + kPathCheckInterval);
}

// Gives up if the other end's kernel has ignored so many tries that a new connection would get
// through sooner: TCP doubles its waits, and knows nothing of a host that has a new address. A
// server that is only paused or busy does not count, since its kernel answers.
void SocketStream::CheckPath() {
  watches_path_ = false;
  const tcp_info info = InfoOf(socket_);
  const bool is_dialling = info.tcpi_state == TCP_SYN_SENT;
  int unacknowledged = 0;
  ioctl(socket_, SIOCOUTQ, &unacknowledged);
  if (!is_dialling && unacknowledged == 0) return;
  // Both counts start again with any answer. What cannot even leave this machine counts as a probe.
  const int tries = std::max(info.tcpi_retransmits, info.tcpi_probes);
  const bool seems_dead = tries >= (is_dialling ? kRetransmissionsOfADialMax : kRetransmissionsMax);
  if (!seems_dead || !reactor_.redials().Take(Reactor::Now())) return WatchPath();
  const linger discard{.l_onoff = 1, .l_linger = 0};
  setsockopt(socket_, SOL_SOCKET, SO_LINGER, &discard, sizeof discard);
  listener_.OnEnded();
}

}  // namespace gimbal::client
