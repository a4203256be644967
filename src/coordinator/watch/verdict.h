#pragma once

// The failure detector's rules: pure functions from evidence, and one state of the network, to a
// verdict. FailureDetector gathers what they need. See journal/one-failure-detector.md.
//
// Timeouts do not add up: the longest that applies is used. Whatever two faults can explain gets at
// most kUnsteadyGrace, which keeps a recovery within 2 s in a cluster of any size. A fault may take
// a machine with all its servers, and one of the two may take a zone.

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <utility>

#include "base/time.h"
#include "coordinator/watch/fitness.h"
#include "wire/cluster_map.h"

namespace gimbal::coordination {

// The rest of the 2 s is for a coordinator that has crashed too, for promises to run out, and for
// clients to find the new owner.
inline constexpr Duration kUnsteadyGrace = 400ms;
// Connections recover one by one, so servers that fell silent together get this long.
inline constexpr Duration kDisruptionGrace = 1s;
// The timeout of a server that has no witness, and of every server while most are unheard.
inline constexpr Duration kUnwitnessedTimeout = 1s;

// A server that has answered no peer for this long is not excused by a full link.
inline constexpr Duration kMuteAfter = 1s;

// From best to worst.
enum class NetworkState : uint8_t {
  kSteady,
  // It has lately held up the messages of a running server, or seems to be doing so now.
  kUnsteady,
  // More is silent than two faults could explain.
  kDisrupted,
  // A crowd of servers is falling silent or coming back. Repairs would only add to the traffic.
  kCongested,
};

// Whether two faults explain that those servers are silent while these are heard.
bool IsConfined(std::span<const ServerInfo* const> silent,
                std::span<const ServerInfo* const> heard);
// Whether they explain that these links are silent too: a fault may cut a place off only partly.
using LinkEnds = std::pair<const ServerInfo*, const ServerInfo*>;
bool AreConfined(std::span<const LinkEnds> links, std::span<const ServerInfo* const> silent,
                 std::span<const ServerInfo* const> heard);

struct NetworkEvidence {
  // The servers that should be heard, and how many of them the coordinator hears.
  size_t servers = 0;
  size_t heard = 0;
  // Those whose reports have just become late, though their processes have not ended.
  size_t late = 0;
  // The fewest faulty servers that could explain the silences that peers complain of.
  size_t faults = 0;
  // Servers whose long silence has begun or ended in the last few seconds.
  size_t long_silences = 0;
  // In the last few minutes a running server's messages were held up, and then arrived; or
  // servers have stalled repeatedly.
  bool held_up_messages = false;
  // A silence that is confined does not begin a congestion, however many servers it takes.
  bool confined = false;
  bool was_congested = false;
};

NetworkState JudgeNetwork(const NetworkEvidence& evidence);

// What every verdict on a server or a link takes into account.
struct Network {
  NetworkState state = NetworkState::kSteady;
  size_t servers = 0;
  // For how long this coordinator has heard most servers, if it does.
  std::optional<Duration> hears_most_for;
  // The operator's --grace-ms.
  Duration grace_min{};
  // For how long the servers' silence has been confined, if it is.
  std::optional<Duration> confined_for;
  // See LacksCapacity().
  bool lacks_capacity = false;
};

struct ServerEvidence {
  Duration unheard{};
  // A peer gets no answer to its pings.
  bool accused = false;
  // It shares a tablet with a server that is heard, and that would accuse it if it were down.
  bool has_witness = true;
  // It is neither a member nor a donor of any tablet, as after a drain.
  bool holds_nothing = false;
  // Its kernel has closed its connections, which no network does.
  bool hung_up = false;
  // At some time in this silence the network was disrupted or congested, and the silence was not
  // confined.
  bool in_disruption = false;
  // Another of its shards still reports, so the silent one has most likely only lost its core.
  bool partly_heard = false;
  // It is full but not mute, and reports have lately been held up.
  bool is_only_full = false;
  // Its last report was this much later than the earliest of those that fell silent with it.
  Duration behind_its_zone{};
};

enum class ServerVerdict : uint8_t {
  kUp,
  // There is no sign of it, but it may be this coordinator that is cut off.
  kMissing,
  kDown,
  kDownWithoutWitness,
};

ServerVerdict JudgeServer(const ServerEvidence& evidence, const Network& network);

// One end of the link complains of the other, and both report.
struct LinkEvidence {
  // For how long both ends have reported through the complaint, and how long it had lasted before.
  Duration silent{};
  Duration silent_before{};
  // At some time in this silence the network was congested, or disrupted and it was not confined.
  bool in_disruption = false;
  bool was_broken = false;
  // A tablet that does not serve is waiting for one of the ends.
  bool delays_a_repair = false;
  // An end is full, and neither is mute. `silent` then ends with any answer, however late.
  bool is_only_full = false;
};

bool IsLinkBroken(const LinkEvidence& evidence, const Network& network);

// A server's speed is judged once in this time.
inline constexpr Duration kSpeedPeriod = 500ms;

// What most of a server's links were like in one period, and what is typical of the cluster.
struct SpeedEvidence {
  // The mean round trip of a ping. It includes any time for which the server was denied its CPU.
  Duration round_trip{};
  Duration typical_round_trip{};
  // The share of TCP's segments that were lost; and the same without one on each link, which on a
  // quiet link may be chance.
  double loss = 0;
  double sure_loss = 0;
  double typical_loss = 0;
  double bytes_per_second = 0;
  double typical_bytes_per_second = 0;
  bool filling = false;
  // To clients too. `sent_briskly_per_second` is the most that any server sends without being slow.
  double sent_per_second = 0;
  double typical_sent_per_second = 0;
  double sent_briskly_per_second = 0;
  // See LinkReport.
  bool link_is_full = false;
  int percent_stolen = 0;
  int typical_percent_stolen = 0;
};

enum class Speed : uint8_t {
  kNormal,
  kSlow,
  // It is slow, but has far more to do than the others, so they might do no better.
  kExcused,
  // It is slow, perhaps for its traffic. Taking some of that away will show.
  kBusy,
};

// It sends as much as the typical server, and no other shows that it should be able to.
bool IsBusy(const SpeedEvidence& evidence);
// The share of its work that such a server must give up.
double ExcessOf(const SpeedEvidence& evidence);

// A server that is limping is held to a stricter standard, so that it does not flap.
bool HasSlowRoundTrips(const SpeedEvidence& evidence, bool limping);
bool LosesPackets(double loss, double typical_loss);
Speed JudgeSpeed(const SpeedEvidence& evidence, bool limping);

struct LimpEvidence {
  // A bit for each period that was not excused, set if the server was slow. The latest is lowest.
  uint32_t slow_periods = 0;
  // For how long it has been limping, if it is.
  std::optional<Duration> limping_for;
  // How often it has begun to limp lately, this time included.
  int limps = 0;
  // Those of the slow periods in which it was busy.
  uint32_t busy_periods = 0;
};

// It is limping, or on its way to it.
bool IsSuspectedOfLimping(const LimpEvidence& evidence);
// `suspects` is how many of the `servers` are suspected.
bool JudgeLimping(const LimpEvidence& evidence, size_t suspects, size_t servers);
// If so, a server that JudgeLimping() finds against only gives up some of its ownership.
bool WasLatelyBusy(const LimpEvidence& evidence, const SpeedEvidence& latest, bool budget_is_whole);
Pace JudgePace(const LimpEvidence& evidence, uint32_t full_periods, bool answers_slowly);

// A link is strained if its round trip is this much longer than is usual in the cluster.
inline constexpr Duration kStrain = 50ms;
bool IsWidespread(size_t strained_links, size_t links);
// `strained_periods` has a bit for each in which strained links were widespread and not confined.
bool LacksCapacity(uint32_t strained_periods, double typical_sent_per_second, bool lacked_it);

// Changes for slowness are made only while few servers are suspected. A change that overloads
// another server has only passed the trouble on, and halves that number.
class ChangeBudget {
 public:
  void NoteChange(Instant now) { changed_at_ = now; }
  void NoteOverload(Instant now);
  bool IsWhole(Instant now) const { return now >= whole_at_; }
  // How many of them count for JudgeLimping(), which always allows for one suspect.
  size_t ShareOf(size_t servers, Instant now) const;

 private:
  Instant changed_at_ = Instant::min();
  Instant whole_at_;
};

}  // namespace gimbal::coordination
