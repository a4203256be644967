// How a session keeps the replies that it holds within a bound, and whose time they take.

#include <utility>

#include "base/bytes.h"
#include "gateway/relay.h"
#include "gateway/session.h"

namespace gimbal::gateway {
namespace {

// The size of a reply is not known until it comes. Beyond this, a read's large one is dropped, and
// is fetched again when the client has taken what is before it. A write's cannot be dropped, so
// a write that its server finds large is put off before it runs.
constexpr size_t kRepliesBytesMax = 8 * kMiB;
// What is set aside for the reply of such a write: the largest value.
constexpr size_t kLargeReplyBytes = 1 * kMiB;

}  // namespace

void Session::AccountForWait(size_t reply_bytes, bool is_sweep) {
  const bool is_large = reply_bytes > kSmallBytesMax;
  const Duration waited = now_ - std::exchange(waiting_since_, now_);
  if (!is_large && !is_sweep && large_bytes_before_ == services_.large_reply_bytes) return;
  const auto others = static_cast<double>(services_.large_reply_bytes - large_bytes_before_);
  if (is_large) services_.large_reply_bytes += reply_bytes;
  large_bytes_before_ = services_.large_reply_bytes;
  const double share = others == 0 ? 0 : others / (others + static_cast<double>(reply_bytes));
  const auto lost = std::chrono::duration_cast<Duration>(waited * share);
  lost_to_others_ += lost;
  if (is_sweep) {
    excused_ += waited;
  } else if (is_large && !output_stuck_since_) {
    excused_ += waited - lost;
  }
}

bool Session::HasRoomForLargeReply(bool is_next) const {
  const size_t ahead = is_next ? 0 : bytes_ + reserved_replies_ * kLargeReplyBytes;
  return ahead + link_->Unsent() < kRepliesBytesMax;
}

bool Session::ReserveReply(RelayedRequest& request) {
  if (request.is_read || request.has_reserved_reply) return true;
  request.has_reserved_reply = HasRoomForLargeReply(&request == &requests_.front());
  reserved_replies_ += request.has_reserved_reply;
  return request.has_reserved_reply;
}

bool Session::HasRoomForReply(const RelayedRequest& request, const client::Result& result) const {
  if (result.outcome == client::Outcome::kRefused && result.error == client::Client::kNoRoom)
    return false;
  return !request.is_read || MayTakeLargeRead(&request == &requests_.front()) ||
         ReplyBytesOf(result) <= kSmallBytesMax;
}

}  // namespace gimbal::gateway
