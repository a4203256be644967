// How a session ends, and how long its requests may go on that have no single timeout.

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/wait_aof.h"
#include "command/multi/watch_guard.h"
#include "command/take_over.h"
#include "gateway/session.h"

namespace gimbal::gateway {

void Session::NoteEndOfInput() {
  if (!std::exchange(client_.input_ended, true)) input_ended_at_ = services_.clock.Now();
}

bool Session::HoldsUpTheStop() const {
  const bool has_watch = !client_.multi.watched.empty() || !client_.multi.failed_slots.empty() ||
                         (!requests_.empty() && requests_.back().form == Form::kWatch);
  return has_watch && services_.clock.Now() < services_.answer_by;
}

// Its EXEC might not be read.
bool Session::IsTooLateToWatch(const Command& command, Args args) {
  if (!services_.IsStopping() || !client_.input_ended || client_.multi.open ||
      command.name != "watch") {
    return false;
  }
  NoteBadRequest(args, client_.multi);
  Answer("-ERR WATCH is refused: the gateway is stopping\r\n");
  return true;
}

bool Session::TellToMove(const ClientAddress& successor) {
  // Some libraries go back to the first address after this long. A restart is over by then.
  constexpr int kSecondsToStayAway = 60;
  if (IsSpreading()) return false;
  const std::string address = fmt::format("{}:{}", successor.host, successor.port);
  route_ = {};
  Answer(fmt::format(">4\r\n+MOVING\r\n:1\r\n:{}\r\n${}\r\n{}\r\n", kSecondsToStayAway,
                     address.size(), address));
  return true;
}

void Session::TakeOver(Belongings belongings) {
  if (belongings.client.id == 0) belongings.client.id = client_.id;
  TakeOverClient(services_.commands, client_, std::move(belongings.client));
  writes_ = std::move(belongings.writes);
  --services_.traffic.sessions_opened;
  ReviewTerms();
}

void Session::Close() {
  if (std::exchange(link_, nullptr) == nullptr) return;
  services_.commands.clients().erase(client_.id);
  // What the library holds stays counted, since it has its own copy.
  for (RelayedRequest& request : requests_) {
    if (request.state != RelayedRequest::State::kSent) bytes_ -= request.bytes;
  }
  services_.orphaned_bytes += bytes_;
  // The callbacks that are still to come do not look at their requests.
  std::deque<RelayedRequest>().swap(requests_);
  unblocked_.clear();
  split_.Clear();
  split_multis_.clear();
  if (std::exchange(costly_, nullptr) != nullptr) std::erase(services_.costly, this);
  costly_args_.Clear();
  order_ = {};
  client_.multi.End();
  client_.procedure.reset();
  ReleaseSpareMemory();
}

// No request outlasts its connection or the gateway.
Duration Session::TimeLeftUntil(Instant end) const {
  if (link_ == nullptr) return {};
  return std::min(end, services_.answer_by) - services_.clock.Now();
}

// A client that has hung up looks like one that has closed only its sending half, so it gets one
// more timeout.
Duration Session::TimeLeftForFlush(Instant too_old_at) const {
  const Instant left_by =
      client_.input_ended ? input_ended_at_ + terms_.timeouts().request : Instant::max();
  return TimeLeftUntil(std::min(too_old_at, left_by));
}

// WAITAOF also has its own timeout.
Duration Session::TimeLeftForDisks(Instant began) const {
  return TimeLeftUntil(client_.input_ended ? began + kDiskWaitAfterHangUp : Instant::max());
}

}  // namespace gimbal::gateway
