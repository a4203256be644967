#include "io/net/tcp_counts.h"

// The C library's tcp_info ends before these counts, and its header cannot be used beside this one.
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>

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
  const uint64_t sent = info.tcpi_bytes_sent - info.tcpi_bytes_retrans;
  return {.bytes_delivered = info.tcpi_bytes_acked,
          .bytes_in_flight = sent - std::min<uint64_t>(sent, info.tcpi_bytes_acked),
          .round_trip = std::chrono::microseconds(info.tcpi_rtt),
          .packet_bytes = info.tcpi_snd_mss,
          .bytes_unsent = info.tcpi_notsent_bytes};
}

TcpCounts TcpCountsOf(const Socket& socket) {
  const tcp_info info = InfoOf(socket);
  // A segment that the other end says it got twice was only late.
  return {.bytes = info.tcpi_bytes_acked + info.tcpi_bytes_received,
          .segments = info.tcpi_data_segs_out,
          .segments_lost = info.tcpi_total_retrans - info.tcpi_dsack_dups,
          .bytes_delivered = info.tcpi_bytes_acked,
          .reader_full_us = info.tcpi_rwnd_limited,
          .bytes_unsent = info.tcpi_notsent_bytes,
          .is_repeating = info.tcpi_ca_state >= TCP_CA_Recovery && info.tcpi_unacked > 0,
          .unheard_for = 1ms * info.tcpi_last_ack_recv};
}

}  // namespace gimbal
