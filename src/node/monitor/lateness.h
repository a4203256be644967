#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <memory>
#include <mutex>
#include <nlohmann/json.hpp>
#include <optional>
#include <string>

#include "base/time.h"
#include "wire/report_messages.h"

namespace gimbal {

// Some hours of each server's late reads, and the spells in which they came. It decides nothing.
// Every coordinator keeps its own, from the reports that all of them get, so it outlasts a
// takeover. Any thread may use it. See journal/why-auctions-were-late.md.
//
// Writes that waited only for their commit are left out: a slow backup makes them late at its
// tablets' owners, and would be the one server that is not named.
class Lateness {
 public:
  // An auction's whole budget.
  static constexpr Duration kLate = 10ms;
  static constexpr size_t kMinutesKept = 6 * 60;
  // A spell ends after this long with no report of lateness. One that goes on is told in parts.
  static constexpr Duration kCalm = 3s;
  static constexpr Duration kSpellMax = 1min;

  explicit Lateness(const Clock& clock) : clock_(clock) {}

  void Take(const std::string& server, const LatencyReport& report);
  // Returns the words for a spell that has just ended.
  std::optional<std::string> Advance();

  // The body of GET /v1/lateness.
  nlohmann::ordered_json Show() const;

 private:
  struct Tally {
    void Add(const Tally& other);

    LatencyCounts reads;
    uint64_t given_up = 0;
    std::optional<CostlyRequest> costliest;
  };
  using Tallies = std::map<std::string, Tally>;

  struct Figures {
    uint64_t reads = 0;
    uint64_t late = 0;
    uint64_t given_up = 0;
    Duration p99{};
  };
  struct Minute {
    WallMs began_at = 0;
    std::map<std::string, Figures> servers;
  };

  struct Spell {
    WallMs began_at = 0;
    Instant began;
    Instant last_late;
    // Of the servers that have had late reads in it, from their first.
    Tallies servers;
  };
  struct PastSpell {
    WallMs began_at = 0;
    std::string text;
  };

  static Minute Summarise(WallMs began_at, const Tallies& tallies);
  static std::string Describe(const Spell& spell);
  void TurnTheMinute();

  const Clock& clock_;
  mutable std::mutex mutex_;
  // Shared, so that Show() can let go of the lock before it writes them out.
  std::deque<std::shared_ptr<const Minute>> minutes_;
  WallMs minute_began_at_ = 0;
  Tallies this_minute_;
  std::optional<Spell> spell_;
  std::deque<PastSpell> past_spells_;
};

}  // namespace gimbal
