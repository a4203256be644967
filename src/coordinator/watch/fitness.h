#pragma once

#include <cstdint>

namespace gimbal::coordination {

// Whether messages get through. From best to worst.
enum class Contact : uint8_t {
  kSteady,
  // A link of its has lately broken, or lost the data of a copy. Others may, once they are tried.
  kShaky,
  // A peer calls it silent, and a broken link explains that.
  kCutOff,
  // The coordinator does not hear it, or a peer's complaint is unexplained. It may be dead.
  kSilent,
};

// How quickly they do. From best to worst.
enum class Pace : uint8_t {
  kBrisk,
  // It has lately been much slower than the others, which may be no more than a hiccup.
  kSlow,
  // Its link has too much to carry. Another server in its seats would do no better.
  kFull,
  // It stays much slower than others that have as much to do, and is not known to be well again.
  kLimping,
};

// All that a planner knows of a server's health: see Context::FitnessOf(). Every test asks for
// what MayJoin() does, and the last for what all the others do.
struct Fitness {
  Contact contact = Contact::kSteady;
  Pace pace = Pace::kBrisk;
  // Its whole zone does. A copy there is still worth that, but an owner's clients need not bear it.
  bool loses_packets = false;
  // Clients can use the address that it announces.
  bool is_reachable = true;
  // Up, not draining, heard and reachable: its memory and shards count as the cluster's.
  bool is_willing = true;

  // A new seat for it would not hold the tablet's writes up.
  bool MayJoin() const { return is_willing && contact <= Contact::kShaky; }
  // It may have the seats back that a fault has taken from it.
  bool MayReturn() const { return MayJoin() && pace == Pace::kBrisk; }
  // Then its ownership too. It need not still be brisk: the answers that its silence has held up
  // make it slow for one period, which may begin only after it has its seats.
  bool MayOwn() const { return MayJoin() && pace <= Pace::kSlow && !loses_packets; }
  // It is worth a change that nothing depends on.
  bool IsSound() const { return MayReturn() && MayOwn() && contact == Contact::kSteady; }
};

}  // namespace gimbal::coordination
