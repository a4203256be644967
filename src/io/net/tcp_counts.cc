#include "io/net/tcp_counts.h"

// The C library's tcp_info ends before these counts, and its header cannot be used beside this one.
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

namespace gimbal {
namespace {

tcp_info InfoOf(const Socket& socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket.fd(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

}  // namespace

TcpProgress TcpProgressOf(const Socket& socket) {
  const tcp_info info = InfoOf(socket);
  return {.bytes_delivered = info.tcpi_bytes_acked,
          .round_trip = std::chrono::microseconds(info.tcpi_rtt),
          .packet_bytes = info.tcpi_snd_mss,
          .in_flight = info.tcpi_bytes_sent - info.tcpi_bytes_retrans + 1 - info.tcpi_bytes_acked, .unsent = info.tcpi_notsent_bytes, .cwnd = info.tcpi_snd_cwnd, .min_rtt = info.tcpi_min_rtt, .rwnd = info.tcpi_snd_wnd};  // TRIAL
}

TcpCounts TcpCountsOf(const Socket& socket) {
  const tcp_info info = InfoOf(socket);
  // A segment that the other end says it got twice was only late.
  return {.bytes = info.tcpi_bytes_acked + info.tcpi_bytes_received,
          .segments = info.tcpi_data_segs_out,
          .segments_lost = info.tcpi_total_retrans - info.tcpi_dsack_dups};
}

}  // namespace gimbal
