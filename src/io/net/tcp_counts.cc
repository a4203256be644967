#include "io/net/tcp_counts.h"

// The C library's tcp_info ends before these counts, and its header cannot be used beside this one.
#include <linux/tcp.h>
#include <netinet/in.h>
#include <sys/socket.h>

namespace gimbal {

TcpCounts TcpCountsOf(const Socket& socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket.fd(), IPPROTO_TCP, TCP_INFO, &info, &size);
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
