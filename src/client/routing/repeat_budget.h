#pragma once

#include <algorithm>

#include "base/marks.h"

namespace gimbal::client {

// One budget for all that a client sends beyond first attempts: hedges, reads that leave a slow
// server, retries, pings and requests for the map. Timely answers fill it and late reads empty it,
// so in an overload a client sends little more than it was asked to.
//
// Without credit, a second attempt beside a live one is not made. A repeat that a request cannot do
// without is made all the same, but after a long pause. See journal/one-budget-for-repeats.md.
class RepeatBudget {
 public:
  explicit RepeatBudget(double hedge_share)
      : earning_(std::max(hedge_share, kEarningMin)),
        hedge_price_(hedge_share > 0 ? earning_ / hedge_share : kCreditMax) {}

  void NoteTimely() { credit_ = std::min(credit_ + earning_, kCreditMax); }
  void NoteLate() { credit_ = std::max(credit_ - kPriceOfLateness, 0.0); }

  // A second attempt of a read whose server is only late this once.
  bool TakeForHedge() { return Take(hedge_price_, kReserve); }
  // The same, from a server that is much slower than another copy.
  bool TakeForEvacuation() { return Take(1, kReserve); }
  // Pings can be done without, so they leave most of the credit to reads.
  bool TakeForPing() { return Take(kPriceOfAMessage, kCreditMax * 3 / 4); }
  bool TakeForRetry() { return Take(1, 0); }
  bool TakeForMap() { return Take(1, 0); }

  bool IsSpent() const { return credit_ < 1 && !Planted("client.repeats_in_an_overload"); }

 private:
  static constexpr double kEarningMin = 0.05;
  // The budget runs dry once a tenth of the reads are late.
  static constexpr double kPriceOfLateness = 0.5;
  // Reads share their messages, and messages are what a server pays for.
  static constexpr double kPriceOfAMessage = 4;
  // Second attempts leave this much, so that they cannot keep a client from the next map.
  static constexpr double kReserve = 20;
  // Enough for a whole auction besides. Every client spends its credit at the same moment.
  static constexpr double kCreditMax = kReserve + 44;

  bool Take(double price, double left) {
    if (credit_ - price < left) return Planted("client.repeats_in_an_overload");
    credit_ -= price;
    return true;
  }

  double earning_;
  double hedge_price_;
  double credit_ = kCreditMax;
};

}  // namespace gimbal::client
