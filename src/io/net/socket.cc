#include "io/net/socket.h"

#include <fcntl.h>
#include <fmt/format.h>
#include <linux/sockios.h>
#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/ioctl.h>
#include <sys/resource.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cerrno>
#include <cstring>
#include <system_error>
#include <utility>

namespace gimbal {
namespace {

// Thousands of clients reconnect at once after a failover. The kernel caps it at somaxconn.
constexpr int kListenBacklog = 65535;
constexpr int kKeepAliveSeconds = 10;
constexpr int kProbesPerSilence = 12;
// TCP_RTO_MAX_MS and TCP_RTO_MIN_US, which older C libraries do not name.
constexpr int kTcpRtoMaxMs = 44;
constexpr int kTcpRtoMinUs = 45;
constexpr rlim_t kDescriptorsExpectedMax = 131072;

absl::Status LastError(std::string_view doing) {
  const int error = errno;
  return {error == EADDRINUSE ? absl::StatusCode::kAlreadyExists : absl::StatusCode::kUnavailable,
          fmt::format("cannot {}: {}", doing, std::generic_category().message(error))};
}

void SetOption(int fd, int level, int name, int value) {
  setsockopt(fd, level, name, &value, sizeof value);
}

void ProbeWhenIdle(int fd, int seconds) {
  SetOption(fd, SOL_SOCKET, SO_KEEPALIVE, 1);
  SetOption(fd, IPPROTO_TCP, TCP_KEEPIDLE, seconds);
  SetOption(fd, IPPROTO_TCP, TCP_KEEPINTVL, seconds);
}

// Accepted sockets inherit the options of their listener.
Descriptor Open(const Address& address) {
  Descriptor descriptor(
      socket(address.storage.ss_family, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0));
  if (descriptor.valid()) {
    SetOption(descriptor.get(), IPPROTO_TCP, TCP_NODELAY, 1);
    if (getenv("XCUBIC")) setsockopt(descriptor.get(), IPPROTO_TCP, TCP_CONGESTION, "cubic", 5);
    if (getenv("XRTO")) SetOption(descriptor.get(), IPPROTO_TCP, 45, 8000);
    // On outgoing sockets too, or one that drew a stopped server's port would block its restart.
    SetOption(descriptor.get(), SOL_SOCKET, SO_REUSEADDR, 1);
  }
  return descriptor;
}

absl::StatusOr<Socket> OpenAndBind(const Endpoint& endpoint) {
  const auto address = Address::ToListenOn(endpoint);
  if (!address.ok()) return address.status();
  Descriptor descriptor = Open(*address);
  if (!descriptor.valid() || bind(descriptor.get(), address->get(), address->size) != 0) {
    return LastError("listen on " + endpoint.ToString());
  }
  return Socket(std::move(descriptor));
}

std::optional<size_t> NothingMoved() {
  return errno == EAGAIN || errno == EINTR ? std::optional<size_t>(0) : std::nullopt;
}

std::atomic<uint64_t> bytes_sent_by_all;

// In batches, so that the threads do not pass a cache line round with every send.
void CountSent(size_t bytes) {
  constexpr size_t kBatchBytes = size_t{16} * 1024;
  thread_local size_t uncounted = 0;
  uncounted += bytes;
  if (uncounted < kBatchBytes) return;
  bytes_sent_by_all.fetch_add(std::exchange(uncounted, 0), std::memory_order_relaxed);
}

}  // namespace

// With SO_REUSEADDR a port is not reserved until it listens. Without it, the connections that a
// predecessor has left behind would be in the way of both steps.
absl::StatusOr<Socket> Socket::Bind(const Endpoint& endpoint) {
  auto socket = OpenAndBind(endpoint);
  if (socket.ok()) SetOption(socket->fd(), SOL_SOCKET, SO_REUSEADDR, 0);
  return socket;
}

bool Socket::StartListening() {
  SetOption(fd(), SOL_SOCKET, SO_REUSEADDR, 1);
  return listen(fd(), kListenBacklog) == 0;
}

absl::StatusOr<Socket> Socket::Listen(const Endpoint& endpoint) {
  auto socket = OpenAndBind(endpoint);
  if (socket.ok() && !socket->StartListening()) {
    return LastError("listen on " + endpoint.ToString());
  }
  return socket;
}

absl::StatusOr<Socket> Socket::Connect(const Address& address) {
  Descriptor descriptor = Open(address);
  if (!descriptor.valid() ||
      (connect(descriptor.get(), address.get(), address.size) != 0 && errno != EINPROGRESS)) {
    return LastError("connect");
  }
  return Socket(std::move(descriptor));
}

void Socket::StampArrivals() {
  SetOption(fd(), SOL_SOCKET, SO_TIMESTAMPNS, 1);
  stamps_arrivals_ = true;
}

ssize_t Socket::ReceiveStamped(std::span<char> into) {
  iovec buffer{into.data(), into.size()};
  alignas(cmsghdr) std::array<char, CMSG_SPACE(sizeof(timespec))> control;
  msghdr message{.msg_iov = &buffer,
                 .msg_iovlen = 1,
                 .msg_control = control.data(),
                 .msg_controllen = control.size()};
  const ssize_t count = recvmsg(fd(), &message, 0);
  if (count <= 0) return count;
  timespec stamp{};
  if (const cmsghdr* header = CMSG_FIRSTHDR(&message);
      header != nullptr && header->cmsg_type == SCM_TIMESTAMPNS) {
    std::memcpy(&stamp, CMSG_DATA(header), sizeof stamp);
  }
  received_at_ = FromTimespec(stamp);
  return count;
}

Socket::Socket(std::unique_ptr<DuctEnd> duct)
    : descriptor_(fcntl(duct->bell(), F_DUPFD_CLOEXEC, 0)), duct_(std::move(duct)) {}

std::optional<size_t> Socket::Receive(std::span<char> into) {
  if (duct_ != nullptr) return duct_->Receive(into);
  const ssize_t count =
      stamps_arrivals_ ? ReceiveStamped(into) : recv(fd(), into.data(), into.size(), 0);
  if (count == 0) return std::nullopt;
  was_reset_ |= count < 0 && errno == ECONNRESET;
  return count > 0 ? static_cast<size_t>(count) : NothingMoved();
}

std::optional<size_t> Socket::Peek(std::span<char> into) const {
  const ssize_t count = recv(fd(), into.data(), into.size(), MSG_PEEK);
  if (count == 0) return std::nullopt;
  return count > 0 ? static_cast<size_t>(count) : NothingMoved();
}

std::optional<size_t> Socket::Send(std::string_view bytes) {
  if (duct_ != nullptr) return duct_->Send(bytes);
  const size_t burst = burst_bytes_ == 0 ? bytes.size() : burst_bytes_;
  const int flags = MSG_NOSIGNAL | (burst_bytes_ == 0 ? 0 : MSG_EOR);
  size_t sent = 0;
  do {
    const std::string_view piece = bytes.substr(sent, burst);
    const ssize_t count = send(fd(), piece.data(), piece.size(), flags);
    was_reset_ |= count < 0 && (errno == ECONNRESET || errno == EPIPE);
    if (count < 0) return sent > 0 ? sent : NothingMoved();
    CountSent(count);
    sent += count;
    if (std::cmp_less(count, piece.size())) break;
  } while (sent < bytes.size());
  return sent;
}

void Socket::Pace(double bytes_per_second, size_t burst_bytes) {
  const auto rate = static_cast<uint64_t>(bytes_per_second);
  setsockopt(fd(), SOL_SOCKET, SO_MAX_PACING_RATE, &rate, sizeof rate);
  burst_bytes_ = burst_bytes < kBurstBytesMax ? burst_bytes : 0;
}

uint64_t Socket::BytesSentByAll() { return bytes_sent_by_all.load(std::memory_order_relaxed); }

void Socket::GiveUpAfter(Duration silence) {
  const int seconds = static_cast<int>(silence / 1s);
  const int interval = std::max(1, seconds / kProbesPerSilence);
  ProbeWhenIdle(fd(), interval);
  SetOption(fd(), IPPROTO_TCP, TCP_KEEPCNT, std::max(1, seconds / interval - 1));
  // With output waiting, the kernel gives up after 15 unanswered tries, at doubling intervals.
  SetOption(fd(), IPPROTO_TCP, kTcpRtoMaxMs, interval * 1000);
}

void Socket::LimitDeliveryTime(Duration limit) {
  SetOption(fd(), IPPROTO_TCP, TCP_USER_TIMEOUT, static_cast<int>(limit / 1ms));
  ProbeWhenIdle(fd(), kKeepAliveSeconds);
}

Duration Socket::LeastResendTime() const {
  int microseconds = 0;
  socklen_t size = sizeof microseconds;
  getsockopt(fd(), IPPROTO_TCP, kTcpRtoMinUs, &microseconds, &size);
  return 1us * microseconds;
}

void Socket::SetLeastResendTime(Duration time) {
  SetOption(fd(), IPPROTO_TCP, kTcpRtoMinUs, static_cast<int>(time / 1us));
}

void Socket::LimitUnsent(size_t bytes) {
  SetOption(fd(), IPPROTO_TCP, TCP_NOTSENT_LOWAT, static_cast<int>(bytes));
}

void Socket::ReserveSendBuffer(size_t bytes) {
  SetOption(fd(), SOL_SOCKET, SO_SNDBUF, static_cast<int>(bytes));
}

void Socket::HoldOutputForItsEnd() {
  const int on = 1;
  setsockopt(fd(), IPPROTO_TCP, TCP_CORK, &on, sizeof on);
}

void Socket::EndOutput() { shutdown(fd(), SHUT_WR); }

bool Socket::HasUndeliveredOutput() const {
  int bytes = 0;
  return ioctl(fd(), TIOCOUTQ, &bytes) == 0 && bytes > 0;
}

bool Socket::HasUnsentOutput() const {
  int bytes = 0;
  return ioctl(fd(), SIOCOUTQNSD, &bytes) == 0 && bytes > 0;
}

bool Socket::HasPeerClosed() const {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(fd(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return was_reset_ || info.tcpi_state == TCP_CLOSE_WAIT;
}

uint16_t Socket::LocalPort() const {
  // The port lies at the same place in both families.
  sockaddr_in6 address{};
  socklen_t size = sizeof address;
  getsockname(fd(), reinterpret_cast<sockaddr*>(&address), &size);
  return ntohs(address.sin6_port);
}

std::string Socket::PeerAddress() const {
  Address peer{.size = sizeof peer.storage};
  std::array<char, NI_MAXHOST> host{};
  std::array<char, NI_MAXSERV> port{};
  if (getpeername(fd(), reinterpret_cast<sockaddr*>(&peer.storage), &peer.size) != 0 ||
      peer.storage.ss_family == AF_UNIX ||
      getnameinfo(peer.get(), peer.size, host.data(), host.size(), port.data(), port.size(),
                  NI_NUMERICHOST | NI_NUMERICSERV) != 0) {
    return {};
  }
  return peer.storage.ss_family == AF_INET6 ? fmt::format("[{}]:{}", host.data(), port.data())
                                            : fmt::format("{}:{}", host.data(), port.data());
}

size_t RaiseDescriptorLimit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit raised{limit.rlim_max, limit.rlim_max};
  if (setrlimit(RLIMIT_NOFILE, &raised) == 0) limit = raised;

  // Each time the kernel doubles a threaded process's table of descriptors, the thread that asked
  // sleeps for milliseconds. It never shrinks the table, so grow it now.
  const auto high = static_cast<int>(std::min(limit.rlim_cur, kDescriptorsExpectedMax) - 1);
  const Descriptor placeholder(fcntl(STDERR_FILENO, F_DUPFD_CLOEXEC, high));
  return limit.rlim_cur;
}

size_t DescriptorLimit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return limit.rlim_cur;
}

}  // namespace gimbal
