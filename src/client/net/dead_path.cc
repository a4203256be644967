#include "client/net/dead_path.h"

#include <netinet/in.h>
#include <netinet/tcp.h>
#include <sys/socket.h>

#include <algorithm>

namespace gimbal::client {
namespace {

// On a short link the third comes after 1.4 s, and the next would come after 3 s.
constexpr int kRepeatsMax = 3;
// The first comes after 1 s.
constexpr int kRepeatsOfADialMax = 1;

}  // namespace

bool GiveUpIfPathIsDead(int socket) {
  tcp_info info{};
  socklen_t size = sizeof info;
  getsockopt(socket, IPPROTO_TCP, TCP_INFO, &info, &size);
  // Both counts start again with any answer. What cannot even leave this machine counts as a probe.
  const int repeats = std::max(info.tcpi_retransmits, info.tcpi_probes);
  if (repeats < (info.tcpi_state == TCP_SYN_SENT ? kRepeatsOfADialMax : kRepeatsMax)) return false;
  const linger discard{.l_onoff = 1, .l_linger = 0};
  setsockopt(socket, SOL_SOCKET, SO_LINGER, &discard, sizeof discard);
  return true;
}

}  // namespace gimbal::client
