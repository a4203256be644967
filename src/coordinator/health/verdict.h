#pragma once

// The failure detector's rules: pure functions from evidence, and one state of the network, to a
// verdict. FailureDetector gathers what they need. See journal/one-failure-detector.md.
//
// Timeouts do not add up: the longest that applies is used. Whatever two faults can explain gets at
// most kExtraTimeoutWhenUnsteady, which keeps a recovery within 2 s in a cluster of any size.

#include <cstddef>
#include <cstdint>
#include <optional>

#include "base/time.h"

namespace gimbal::coordination {

// The extra timeout on an unsteady network. It leaves the rest of the 2 s for a coordinator that
// has crashed too, for leases to run out, and for clients to find the new owner.
inline constexpr Duration kExtraTimeoutWhenUnsteady = 400ms;
// The extra timeout for servers that fell silent together. Their connections recover one by one.
inline constexpr Duration kExtraTimeoutInDisruption = 1s;

// The states are in order from best to worst.
enum class NetworkState : uint8_t {
  kSteady,
  // The network has lately held up the messages of a running server, or seems to be doing so now.
  kUnsteady,
  // More servers or links are silent than two faults could explain.
  kDisrupted,
  // Many servers are falling silent or coming back. Repairs would only add to the traffic.
  kCongested,
};

struct NetworkEvidence {
  // The servers that are not down, and how many of them the coordinator hears.
  size_t servers = 0;
  size_t heard = 0;
  // The servers whose reports have just become late, though their processes have not ended.
  size_t late = 0;
  // The fewest faulty servers that could explain the silences that peers complain of.
  size_t faults = 0;
  // The servers whose long silence has begun or ended in the last few seconds.
  size_t long_silences = 0;
  // In the last few minutes a running server's messages were held up, and then arrived.
  bool held_up_messages = false;
};

NetworkState JudgeNetwork(const NetworkEvidence& evidence);

// What every verdict on a server or a link takes into account.
struct Network {
  NetworkState state = NetworkState::kSteady;
  size_t servers = 0;
  // For how long this coordinator has heard most servers, if it does.
  std::optional<Duration> hears_most_for;
  // The operator's --extra-timeout-ms.
  Duration extra_timeout_min{};
};

struct ServerEvidence {
  Duration unheard{};
  // Some peer gets no answer from the server to its pings.
  bool accused = false;
  // The server shares a tablet with one that is heard, and that would accuse it if it were down.
  bool has_witness = true;
  // The server's kernel has closed its connections, which a network fault does not do.
  bool hung_up = false;
  // The network has been disrupted or congested at some time in this silence.
  bool in_disruption = false;
};

enum class ServerVerdict : uint8_t {
  kUp,
  // There is no sign of the server, but it may be this coordinator that is cut off.
  kMissing,
  kDown,
  kDownWithoutWitness,
};

ServerVerdict JudgeServer(const ServerEvidence& evidence, const Network& network);

// The evidence about a link where one end complains of the other, and both still report.
struct LinkEvidence {
  // For how long both ends have been reporting during the complaint, and how long the complaint had
  // lasted before that.
  Duration silent{};
  Duration silent_before{};
  bool in_disruption = false;
  bool was_broken = false;
  // A tablet that does not serve is waiting for one of the ends.
  bool delays_a_repair = false;
};

bool IsLinkBroken(const LinkEvidence& evidence, const Network& network);

// A server's speed is judged once in this time.
inline constexpr Duration kSpeedPeriod = 500ms;

// What most of a server's links were like in one period, and what is typical of the cluster.
struct SpeedEvidence {
  // The mean round trip of a ping. It includes any time for which the server was denied its CPU.
  Duration round_trip{};
  Duration typical_round_trip{};
  // The share of TCP's segments that were lost. The next field leaves out one loss on each link,
  // since on a quiet link that may be chance.
  double loss = 0;
  double sure_loss = 0;
  double typical_loss = 0;
  double bytes_per_second = 0;
  double typical_bytes_per_second = 0;
  bool filling = false;
};

enum class Speed : uint8_t {
  kNormal,
  kSlow,
  // The server is slow, but has far more to do than the others, which might do no better.
  kExcused,
};

// A server that is limping is held to a stricter standard, so that it does not flap.
bool HasSlowRoundTrips(const SpeedEvidence& evidence, bool limping);
Speed JudgeSpeed(const SpeedEvidence& evidence, bool limping);

struct LimpEvidence {
  // A bit for each period that was not excused, set if the server was slow. The lowest bit is the
  // latest period.
  uint32_t slow_periods = 0;
  // For how long the server has been limping, if it is.
  std::optional<Duration> limping_for;
  // How often the server has begun to limp lately, including this time.
  int limps = 0;
  // The periods in which it has been slow since it was last found limping.
  int slow_periods_in_limp = 0;
};

// Whether the server is limping, or may soon be judged so.
bool IsSuspectedOfLimping(const LimpEvidence& evidence);
// `suspects` is how many of the `servers` are suspected.
bool JudgeLimping(const LimpEvidence& evidence, size_t suspects, size_t servers);
// Whether a limping server that holds `bytes` is to lose its copies, and not only its ownership.
bool IsWorthReplacing(const LimpEvidence& evidence, uint64_t bytes);

}  // namespace gimbal::coordination
