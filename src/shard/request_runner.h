#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>

#include "shard/executor.h"
#include "shard/held_order.h"
#include "shard/request.h"
#include "shard/session_services.h"
#include "shard/waitlist.h"

namespace gimbal {

inline constexpr std::string_view kTooManyAhead = "too many requests are ahead of this one";

// Sees the requests for one shard's slots through to their replies, whichever thread read them.
// Each goes back through the Forwarder by its deadline, unless its connection closes.
//
// It goes back without having run if its slot has passed to another of the server's shards; or, on
// a connection that keeps order, if too many replies are unread, or if it is costly and far down
// its pipeline. The connection then sends it again when it can: see RequestsInFlight.
class RequestRunner final : public Waiter {
 public:
  // `services` is not used until a later call.
  explicit RequestRunner(SessionServices& services) : services_(services) {}

  void Run(std::unique_ptr<Request> request);

  // A shorter way for this thread's own connections, which copies nothing unless the request must
  // wait. If the result is not IsAnswered(), Keep() must follow.
  bool HoldsAnyOf(const ReturnAddress& connection) const { return order_.HasAnyOf(connection); }
  Executor::Result RunAtOnce(const Call& call, Args args, std::string& out);
  void Keep(std::unique_ptr<Request> request, const Executor::Result& result);

  // What WAITAOF must cover once a request that may write has been answered, and ordered nothing.
  // It may be the repeat of a named write, which is then somewhere before the commit point.
  std::optional<WrittenSlots::Write> EarlierWrites(Slot slot) const;

  // For a waiting read that has got its reply in another way.
  void Answer(Request& request, std::string_view reply);
  void DropClosed();
  const HeldOrder& order() const { return order_; }

 private:
  friend struct Request;

  void OnWaitEnded(Request& request, End end) override;
  Request& Enter(std::unique_ptr<Request> request);
  void Attempt(Request& request);
  bool MustGoBack(const Request& request) const;
  void Execute(Request& request);
  Executor::Result Execute(const Call& call, Args args, const Executor::Attempt& attempt,
                           std::string& out);
  bool MayWait(const Call& call, Args args) const;

  void Await(Request& request, const Executor::Result& result);
  void HoldOrRefuse(Request& request);
  void Hold(Request& request);
  void Recount(Request& request);
  void LeaveOrder(Request& request);
  std::unique_ptr<Request> Leave(Request& request);
  void Complete(Request& request);
  // Whether a repeat could come after a later request of its connection, which has run already.
  bool MayHaveBeenPassed(const Request& request) const;
  // With UNCERTAIN if it may have been applied or passed, and otherwise with TRYAGAIN.
  void GiveUp(Request& request, std::string_view why);
  void SendBack(Request& request);

  SessionServices& services_;
  HeldOrder order_;
  // The waiting writes that each connection has had ordered behind an unanswered request in a slot.
  // They may leave in any order.
  struct Followers {
    size_t count = 0;
    uint64_t last_serial = 0;
  };
  absl::flat_hash_map<std::pair<const ReturnAddress*, Slot>, Followers> followers_;
  // Of the long replies that wait for a commit, and that no connection's account shows.
  size_t uncharged_bytes_ = 0;
};

}  // namespace gimbal
