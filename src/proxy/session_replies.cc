// How a session keeps the replies that it holds within a bound.

#include "base/bytes.h"
#include "proxy/relay.h"
#include "proxy/session.h"

namespace gimbal::proxy {
namespace {

// The size of a reply is not known until it comes. Beyond this, a read's large one is dropped, and
// is fetched again when the client has taken what is before it. A write's cannot be dropped, so
// a write that its server finds large is put off before it runs.
constexpr size_t kRepliesBytesMax = 8 * kMiB;
// What is set aside for the reply of such a write: the largest value.
constexpr size_t kLargeReplyBytes = 1 * kMiB;

}  // namespace

bool Session::HasRoomForLargeReply(const RelayedRequest& request) const {
  const size_t ahead =
      &request == &requests_.front() ? 0 : bytes_ + reserved_replies_ * kLargeReplyBytes;
  return ahead + link_->Unsent() < kRepliesBytesMax;
}

bool Session::ReserveReply(RelayedRequest& request) {
  if (request.is_read || request.has_reserved_reply) return true;
  request.has_reserved_reply = HasRoomForLargeReply(request);
  reserved_replies_ += request.has_reserved_reply;
  return request.has_reserved_reply;
}

bool Session::HasRoomForReply(const RelayedRequest& request, const client::Result& result) const {
  if (result.outcome == client::Outcome::kRefused && result.error == client::Client::kNoRoom)
    return false;
  return !request.is_read || HasRoomForLargeReply(request) ||
         ReplyBytesOf(result) <= kSmallBytesMax;
}

}  // namespace gimbal::proxy
