#pragma once

// Chooses a move's way from measurements. These functions are pure. See docs/moves.md for the
// rules, and journal/choosing-a-way.md for the evidence.

#include <optional>
#include <string>

#include "base/time.h"
#include "coordinator/admin.h"

namespace gimbal::coordination {

// During a move, p99 is to stay within this many times the reference.
inline constexpr double kLatencyBound = 1.5;

// A shard's load, which is the share of its time that it spends on requests, with some more of
// them.
struct Demand {
  double load = 0;
  // The share of their time that the shards which serve those requests now spend on them.
  double added = 0;

  double Sum() const { return load + added; }
  // Less than the sum on a busy shard, which handles more requests with each system call.
  double Predicted() const;
};

// What is known of a range and its shards. Where a role has several shards, the figure is the
// busiest one's.
struct Outlook {
  double requests_per_second = 0;
  // The share of those that would wait for a pull at an owner that lacked the key.
  double exposed = 0;
  // For how long the target is expected to be incomplete. Zero if it is complete.
  Duration copy_time{};
  // The owner has a complete copy. It does not if the range is in the middle of another move.
  bool source_is_complete = true;

  // The round trip between servers: the usual one, which stands for a client's too, and a slow one.
  Duration network{};
  Duration pull{};

  // Of their reads, inside the servers.
  Duration source_median{};
  Duration source_p99{};
  Duration target_p99{};
  double source_load = 0;
  // With the range added.
  Demand target;
  // The predicted load if they owned the range. Nothing if they cannot.
  std::optional<double> backup_load_with_range;
};

struct WayChoice {
  Way way = Way::kOwnershipFirst;
  // For the operator.
  std::string why;
};

// The p99 of the range's reads, as a client sees it, that the bound applies to. It is the present
// one, unless the source is overloaded or the move leaves the target busier than the source was;
// then it is the one predicted for after the move.
Duration ReferenceOf(const Outlook& outlook);

WayChoice ChooseWay(const Outlook& outlook);

// A stretch of a move under way.
struct Observation {
  Way way = Way::kOwnershipFirst;
  // The p99 of the range's reads, over the reference.
  double ratio = 0;
  // Shares of the range's requests.
  double exposed = 0;
  double misses = 0;
  // Of the shards that own the range now.
  double owner_load = 0;
  // The predicted loads if these shards owned it instead. Nothing if they cannot.
  std::optional<double> source_load_with_range;
  std::optional<double> backup_load_with_range;
};

// Another way, if the bound is broken and that way would remove the cause.
std::optional<WayChoice> CorrectWay(const Observation& seen);

}  // namespace gimbal::coordination
