#include "shard/reply_queue.h"

#include <utility>

#include "command/reply.h"

namespace gimbal {
namespace {

// A server's part of a typical batch.
constexpr size_t kFirstBytes = 4000;
constexpr size_t kSparePlacesMax = 8;

// Such a reply's buffer becomes the connection's. A copy would take the memory twice, and the heap
// would keep the half that no account had shown.
constexpr size_t kLongReplyBytes = size_t{64} * 1024;

void AppendNumber(uint64_t number, std::string& output) {
  Reply(output, Protocol::kResp2).Integer(static_cast<int64_t>(number));
}

void AppendReply(std::string reply, std::string& output) {
  const bool is_long = output.empty() ? reply.size() > kFirstBytes + output.capacity()
                                      : reply.size() >= kLongReplyBytes;
  if (is_long && reply.capacity() > output.capacity()) {
    output.swap(reply.insert(0, output));
  } else {
    output += reply;
  }
}

}  // namespace

void ReplyQueue::BeginNumbering(uint64_t next) {
  is_numbered_ = true;
  next_number_ = next;
}

std::string& ReplyQueue::BeginBehindSomething(std::string& output) {
  if (is_numbered_) {
    number_at_ = output.size();
    AppendNumber(next_number_++, output);
    return output;
  }
  if (behind_.empty()) behind_.reserve(kFirstBytes);
  return behind_;
}

void ReplyQueue::CountAppended() {
  const size_t bytes = behind_.size() - std::exchange(counted_, behind_.size());
  ++replies_;
  ++places_.back().later_count;
  bytes_ += bytes;
  places_.back().later_bytes += bytes;
}

uint64_t ReplyQueue::Reserve(std::string& output) {
  if (is_numbered_) {
    output.resize(number_at_);
    return next_number_ - 1;
  }
  ++replies_;
  places_.emplace_back();
  return next_number_++;
}

void ReplyQueue::Complete(uint64_t number, std::string&& reply, std::string& output) {
  if (is_numbered_) {
    AppendNumber(number, output);
    return AppendReply(std::move(reply), output);
  }
  Place& place = places_[places_.size() - (next_number_ - number)];
  place.reply = std::move(reply);
  place.is_complete = true;
  bytes_ += place.reply.capacity();
  if (places_[first_place_].is_complete) Flush(output);
}

void ReplyQueue::Flush(std::string& output) {
  for (; first_place_ < places_.size() && places_[first_place_].is_complete; ++first_place_) {
    Place& place = places_[first_place_];
    replies_ -= 1 + place.later_count;
    bytes_ -= place.reply.capacity() + place.later_bytes;
    AppendReply(std::move(place.reply), output);
    output.append(behind_, front_, place.later_bytes);
    front_ += place.later_bytes;
  }
  if (2 * first_place_ >= places_.size()) {
    places_.erase(places_.begin(),
                  places_.begin() + static_cast<ptrdiff_t>(std::exchange(first_place_, 0)));
    if (places_.empty() && places_.capacity() > kSparePlacesMax) places_.shrink_to_fit();
  }
  if (2 * front_ >= behind_.size()) {
    behind_.erase(0, front_);
    counted_ -= std::exchange(front_, 0);
    if (behind_.empty() || behind_.capacity() > kFirstBytes + 4 * behind_.size())
      behind_.shrink_to_fit();
  }
}

void ReplyQueue::ReleaseSpareMemory() {
  if (places_.empty()) places_.shrink_to_fit();
}

}  // namespace gimbal
