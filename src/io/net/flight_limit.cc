#include "io/net/flight_limit.h"

// The C library's tcp_info ends before these counts, and its header cannot be used beside this one.
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>
#include <utility>

#include "base/bytes.h"

namespace gimbal {
namespace {

// A connection that keeps up may send this much at once. One that stays behind may get less.
constexpr size_t kBurstBytes = 128 * kKiB;
constexpr size_t kBytesMin = 32 * kKiB;
// From here on the kernel's own limit is as good.
constexpr size_t kBytesMax = 4 * kMiB;
// The kernel counts about this much for each send, beside its bytes.
constexpr size_t kBytesPerSegment = 768;

FlightLimit::Counts CountsOf(const Socket& socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket.fd(), IPPROTO_TCP, TCP_INFO, &info, &size);
  // It has no round trip to tell of until the connection is up.
  const uint32_t round_trip_us = std::min(info.tcpi_min_rtt, info.tcpi_rtt);
  return {.bytes_delivered = info.tcpi_bytes_acked,
          .segments = info.tcpi_data_segs_out,
          .busy = static_cast<int64_t>(info.tcpi_busy_time - info.tcpi_rwnd_limited) * 1us,
          .round_trip_min = round_trip_us * 1us,
          .packet_bytes_max = info.tcpi_pmtu};
}

void Impose(size_t bytes, Socket& socket) {
  socket.ReserveSendBuffer(bytes / 2);  // The kernel doubles it.
  int granted = 0;
  socklen_t size = sizeof granted;
  getsockopt(socket.fd(), SOL_SOCKET, SO_SNDBUF, &granted, &size);
  // By default a program may ask for only a tenth of what the kernel would choose by itself. So a
  // link that needs more is handed back to the kernel, which Linux allows from 5.14 on.
  if (bytes < kBytesMax && std::cmp_greater_equal(granted, bytes / 2 * 2)) return;
  const int unlocked = 0;
  setsockopt(socket.fd(), SOL_SOCKET, SO_BUF_LOCK, &unlocked, sizeof unlocked);
}

}  // namespace

void FlightLimit::Review(Socket& socket, bool backlogged, Instant now) {
  // Most connections never send more than a burst, and cost no system call.
  if (bytes_ == kBurstBytes && !reached_ && !backlogged && !was_backlogged_) return;
  const size_t before = bytes_;
  if (Review(CountsOf(socket), backlogged, now) != before) Impose(bytes_, socket);
}

size_t FlightLimit::Review(const Counts& counts, bool backlogged, Instant now) {
  const Duration period = kDelay + 2 * counts.round_trip_min;
  if (now - counted_at_ < period) return bytes_;
  const uint64_t delivered =
      std::max(counts.bytes_delivered - counted_.bytes_delivered,
               uint64_t{counts.segments - counted_.segments} * kBytesPerSegment);
  // A thread with long turns at either end leaves the link idle, which does not make it slow. Yet
  // a link that was seldom busy may have let only a burst through, so it is trusted step by step.
  const Duration busy = counts.busy - counted_.busy;
  const double share = Seconds(period) / Seconds(std::max(busy, period / 2));
  const auto earned = static_cast<size_t>(static_cast<double>(delivered) * share);
  backlogged &= busy > (now - counted_at_) / 2;
  // With room for only one packet, each would wait for a delayed acknowledgement.
  const size_t least = backlogged && was_backlogged_
                           ? std::clamp(2 * counts.packet_bytes_max, kBytesMin, kBurstBytes)
                           : kBurstBytes;
  // What it delivered may be spread over a long rest.
  const size_t most = std::clamp(4 * bytes_, kBurstBytes, kBytesMax);
  bytes_ = std::clamp(earned, least, most);
  was_backlogged_ = backlogged;
  reached_ = false;
  counted_ = counts;
  counted_at_ = now;
  return bytes_;
}

}  // namespace gimbal
