#include "shard/reply_queue.h"

#include <utility>

namespace gimbal {

Request& ReplyQueue::Reserve() {
  ++replies_;
  return places_.emplace_back();
}

void ReplyQueue::CountAppended() {
  Request& last = places_.back();
  ++replies_;
  ++last.later_count;
  last.later_bytes += behind_.size() - std::exchange(counted_, behind_.size());
  Recount(last);
}

void ReplyQueue::Recount(Request& request) {
  // A run whose reply was discarded may have left a buffer of megabytes.
  if (request.reply.capacity() > kFirstBytes + 2 * request.reply.size()) {
    request.reply.shrink_to_fit();
  }
  bytes_ -= request.bytes;
  request.bytes = request.args.MemoryBytes() + request.reply.capacity() + request.later_bytes;
  bytes_ += request.bytes;
}

bool ReplyQueue::Flush(std::string& output) {
  const size_t before = places_.size();
  for (; !places_.empty() && places_.front().state == Request::State::kAnswered;
       places_.pop_front()) {
    Request& request = places_.front();
    // A large reply takes the place of a smaller buffer that is empty, instead of being copied.
    if (output.empty() && request.reply.size() > kFirstBytes + output.capacity()) {
      output.swap(request.reply);
    } else {
      output += request.reply;
    }
    output.append(behind_, front_, request.later_bytes);
    front_ += request.later_bytes;
    replies_ -= 1 + request.later_count;
    bytes_ -= request.bytes;
  }
  if (places_.size() == before) return false;
  if (2 * front_ >= behind_.size()) {
    behind_.erase(0, front_);
    counted_ -= std::exchange(front_, 0);
    if (behind_.empty() || behind_.capacity() > kFirstBytes + 4 * behind_.size())
      behind_.shrink_to_fit();
  }
  return true;
}

}  // namespace gimbal
