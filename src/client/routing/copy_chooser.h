#pragma once

#include <cstddef>
#include <cstdint>
#include <random>
#include <span>
#include <vector>

#include "base/time.h"

namespace gimbal::client {

// Chooses which copy each read of a batch goes to, so that the batch needs few servers, and quick
// ones. It does no I/O. See journal/choosing-among-copies.md.
//
// A read goes to a slow server only if all its copies are on slow ones, and otherwise to a filling
// copy only if it has no complete one. After that, it leaves the client's machine, and then its
// zone, only if it must. Among the rest, the server with the most reads for its cost is chosen,
// again and again, until every read has one. Equal servers are chosen at random, and cost grows
// smoothly with delay, so clients that see the same thing do not all do the same.
class CopyChooser {
 public:
  // One bit of a word for each. A larger batch is cut up, which also spreads it over the servers.
  static constexpr size_t kReadsMax = 64;
  static constexpr uint32_t kNone = UINT32_MAX;

  struct Copy {
    // Small, since it is used as an index.
    uint32_t server = 0;
    // The same for all of a server's copies in one batch.
    float cost = 1;
    bool is_slow = false;
    bool is_complete = true;
    bool is_owner = false;
    // In the client's zone.
    bool is_near = false;
    // On the client's machine.
    bool is_home = false;
  };

  explicit CopyChooser(uint32_t seed) : random_(seed) {}

  // `usual` is a round trip that healthy servers rarely exceed.
  static float CostOf(Duration expected, size_t reads_in_flight, Duration usual);
  static bool IsSlow(Duration expected, Duration usual) { return expected > 2 * usual; }

  // Adds a read to the batch, which must have fewer than kReadsMax.
  void AddRead(std::span<const Copy> copies);
  // Ends the batch. Returns each read's server in the order added, or kNone if it had no copy.
  std::span<const uint32_t> Choose();

 private:
  struct Candidate {
    uint32_t server;
    // The inverse of its cost, with some noise.
    float weight;
    // Those that it may be given, and those among them whose owner it is.
    uint64_t reads = 0;
    uint64_t owned = 0;
  };

  std::minstd_rand random_;
  size_t reads_ = 0;
  std::vector<Candidate> candidates_;
  // By server: its place in `candidates_` while a batch is being added, or kNone.
  std::vector<uint32_t> place_of_;
  std::vector<uint32_t> chosen_;
};

}  // namespace gimbal::client
