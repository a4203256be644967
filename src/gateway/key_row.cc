#include "gateway/key_row.h"

#include <algorithm>

#include "base/check.h"
#include "gateway/session.h"

namespace gimbal::gateway {

void KeyRow::Seal(Protocol protocol, size_t expected_reply_bytes) {
  protocol_ = protocol;
  in_flight_ = size();
  keys_.resize(size());
  replies_.reserve(std::min(size() * expected_reply_bytes, kHeldBytesMax));
}

std::string_view KeyRow::NameOf(size_t key) const {
  const std::string_view get = Encoded(key);
  const size_t begin = get.find('\n', kGet.size()) + 1;
  return get.substr(begin, get.size() - begin - 2);
}

uint32_t KeyRow::AddFollower(Slot slot, RelayedRequest& request) {
  CHECK(keys_.size() == size());
  uint32_t count = 0;
  for (size_t i = next_; i < size(); ++i) {
    if (SlotOf(i) != slot || keys_[i].state == State::kAnswered) continue;
    keys_[i].follower = &request;
    ++count;
  }
  return count;
}

bool KeyRow::HasKeyIn(Slot slot) const {
  for (size_t i = 0; i < size(); ++i) {
    if (SlotOf(i) == slot) return true;
  }
  return false;
}

void KeyRow::CedeSlot(Slot slot) {
  for (size_t i = 0; i < size(); ++i) keys_[i].has_ceded_its_slot |= SlotOf(i) == slot;
}

bool KeyRow::Awaits(Slot slot) const {
  for (size_t i = next_; i < size(); ++i) {
    if (SlotOf(i) == slot && keys_[i].state != State::kAnswered) return true;
  }
  return false;
}

void KeyRow::PassOn(std::string& out) {
  for (; next_ < size() && keys_[next_].state == State::kAnswered; ++next_)
    out.append(replies_.data() + keys_[next_].reply_at, keys_[next_].reply_bytes);
}

void KeyRow::OnReply(size_t read, const client::Reply& reply, std::string_view encoded,
                     Instant now) {
  using Type = client::Reply::Type;
  const bool is_as_sent =
      reply.type == Type::kString || (reply.type == Type::kNil && protocol_ == Protocol::kResp2);
  const size_t at = replies_.size();
  if (in_flight_ == 1 || is_late_ || keys_[read].follower != nullptr || !is_as_sent ||
      encoded.size() > Session::kSmallBytesMax || at >= kHeldBytesMax) {
    return ReadBatch::OnReply(read, reply, encoded, now);
  }
  --in_flight_;
  replies_ += encoded;
  NoteAnswer(keys_[read], at);
  untold_ = {untold_.keys + 1, std::max(untold_.longest_bytes, encoded.size())};
}

void KeyRow::OnResult(size_t read, const client::Result& result, Instant now) {
  --in_flight_;
  session_.OnResultInRow(*this, read, result, now);
}

void KeyRow::OnLate() {
  is_late_ = true;
  session_.OnLateRow(*this);
}

}  // namespace gimbal::gateway
