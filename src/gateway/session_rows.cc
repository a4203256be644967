// The part of a session that reads keys in rows. A key that must wait, or be looked at by itself,
// is a request like any other.

#include <algorithm>
#include <array>
#include <memory>
#include <utility>

#include "base/marks.h"
#include "gateway/session.h"

namespace gimbal::gateway {
namespace {

using client::Outcome;
using State = RelayedRequest::State;

// Around a value.
constexpr size_t kFramingBytes = 16;
constexpr size_t kUsualKeyBytes = 64;
// The length of a pipeline of GETs is not known ahead.
constexpr size_t kGetsExpected = 4;

}  // namespace

// Large values would be copied once more, and take their room all at once.
bool Session::MayUseRows() const {
  return stops_.empty() && !catch_up_.IsOn(now_) && refusal_ == Refusal::kNone &&
         last_reply_bytes_ <= kSmallBytesMax;
}

bool Session::OpenRow(Form form, Slot slot, std::string_view first_key, size_t keys) {
  if (!MayUseRows() || first_key.size() > kSmallBytesMax || !MaySend() || order_.HoldsUp(slot))
    return false;
  RelayedRequest& place = Enqueue(form, {}, /*is_read=*/true);
  --unanswered_;
  place.row = std::make_shared<KeyRow>(*this, place);
  place.row->Reserve(std::min(keys, KeyRow::kKeysMax), std::min(first_key.size(), kUsualKeyBytes));
  place.reply.swap(array_header_);
  order_.AddRow(*place.row);
  open_row_ = place.row.get();
  return AddToRow(slot, first_key, /*is_one_command=*/false);
}

// Only the keys of one command may go side by side in one slot.
bool Session::AddToRow(Slot slot, std::string_view key, bool is_one_command) {
  if (open_row_->size() == KeyRow::kKeysMax || key.size() > kSmallBytesMax ||
      !order_.AddToRow(slot, is_one_command)) {
    return false;
  }
  open_row_->AddGet(slot, key);
  return true;
}

bool Session::GetInARow(Slot slot, std::string_view key) {
  if (terms_.is_ordered() || refusal_ != Refusal::kNone) return false;
  if (open_row_ != nullptr && AddToRow(slot, key, /*is_one_command=*/false)) return true;
  SendRow();
  return OpenRow(Form::kPlain, slot, key, kGetsExpected);
}

void Session::SpreadKeys() {
  const size_t keys = split_.keys_left().size();
  const std::string_view first = split_.keys_left().front();
  const Slot slot = SlotOfKey(first);
  if (OpenRow(Form::kElement, slot, first, keys)) {
    for (const std::string_view key : split_.keys_left().subspan(1)) {
      if (!AddToRow(SlotOfKey(key), key, /*is_one_command=*/true)) break;
    }
    split_.SkipKeys(open_row_->size());
    return SendRow();
  }
  split_.SkipKeys(1);
  if (!array_header_.empty()) Answer(std::exchange(array_header_, {}));
  RelayedRequest& request =
      Enqueue(Form::kElement, std::array{std::string_view("GET"), first}, /*is_read=*/true);
  request.may_join_a_run = true;
  order_.Add(request, slot);
  Admit(request);
}

void Session::SendRow() {
  if (open_row_ == nullptr) return;
  RelayedRequest& place = std::exchange(open_row_, nullptr)->place();
  const std::shared_ptr<KeyRow> row = place.row;
  unanswered_ += row->size();
  row->Seal(place.protocol, last_reply_bytes_ + kFramingBytes);
  Recount(place);
  ReviewDeadline(place);
  if (now_ < place.deadline && terms_.lane().cluster.ReadTogether(row, place.deadline - now_)) {
    Mark("gateway.sent_a_row");
    place.state = State::kSent;
    keys_in_rows_ += row->size();
    return NoteSent(row->size());
  }
  const std::string_view why = now_ < place.deadline ? "too many requests are waiting" : "";
  for (size_t key = 0; key < row->size(); ++key)
    FailKey(place, key, {.outcome = Outcome::kTimedOut, .error = why});
}

// `also` is how many more have just had their results.
void Session::TakeUntoldKeys(KeyRow& row, size_t also) {
  const auto [keys, longest_bytes] = row.TakeUntold();
  keys_in_rows_ -= keys + also;
  in_flight_ -= keys + also;
  terms_.lane().sessions_in_flight -= in_flight_ == 0;
  if (link_ == nullptr || keys == 0) return;
  unanswered_ -= keys;
  CountKeys(row.place(), keys);
  // As if each had halved it.
  expected_reply_bytes_ >>= std::min<size_t>(keys, 32);
  NoteReplySize(longest_bytes);
  Recount(row.place());
}

// The library holds the row until its last result has been given.
void Session::OnResultInRow(KeyRow& row, size_t key, const client::Result& result, Instant now) {
  now_ = std::max(now_, now);
  TakeUntoldKeys(row, /*also=*/1);
  const size_t reply_bytes = result.value.size() + sizeof(int64_t);
  AccountForWait(reply_bytes, /*is_sweep=*/false);
  if (link_ == nullptr) return;
  NoteReplySize(reply_bytes);
  RelayedRequest& place = row.place();
  const bool is_first = &place == &requests_.front();
  const bool is_large = reply_bytes > kSmallBytesMax;
  if (is_large && is_first) PassOnKeys(place);
  if (result.outcome != Outcome::kOk && result.outcome != Outcome::kNotFound) {
    FailKey(place, key, result);
  } else if (is_large && !MayTakeLargeRead(/*is_next=*/is_first && key == row.next())) {
    row.Postpone(key);
  } else {
    CountKeys(place, 1);
    if (now_ - place.arrived >= SlowLog::kThreshold) LogAsSlow(place, row.NameOf(key));
    AnswerKey(place, key, [&](Reply& reply) {
      result.outcome == Outcome::kOk ? reply.Bulk(result.value) : reply.Nil();
    });
  }
  if ((is_first && (is_large || !row.HoldsRepliesBack())) || HasOtherNews()) SettleAndWake();
}

void Session::OnLateRow(KeyRow& row) {
  now_ = services_.clock.Now();
  TakeUntoldKeys(row, /*also=*/0);
  if (link_ != nullptr) SettleAndWake();
}

template <typename Write>
void Session::AnswerKey(RelayedRequest& place, size_t key, Write write) {
  KeyRow& row = *place.row;
  RelayedRequest* follower = row[key].follower;
  if (follower != nullptr && --follower->blockers == 0) unblocked_.push_back(follower);
  row.Answer(key, write);
  --unanswered_;
  if (row.IsAnswered()) {
    order_.RemoveRow(row);
    place.state = State::kAnswered;
    // Behind a late key it takes no more room than its replies.
    if (&place != &requests_.front()) std::exchange(place.row, nullptr)->PassOn(place.reply);
  }
  Recount(place);
}

void Session::FailKey(RelayedRequest& place, size_t key, const client::Result& result) {
  RelayedRequest single;
  StandIn(single, place, key);
  if (place.state == State::kSent && result.reply == nullptr && now_ >= place.deadline)
    NoteTimeOut(single);
  Finish(single, /*sent_in_round=*/0, result);
  bytes_ -= single.bytes;
  AnswerKey(place, key, [&](Reply& reply) { reply.Raw(single.reply); });
}

// It is not in KeyOrder: what is behind it waits for the key in its row.
void Session::StandIn(RelayedRequest& single, RelayedRequest& place, size_t key) {
  ++unanswered_;
  single.form = place.form;
  single.protocol = place.protocol;
  single.counted_as = place.counted_as;
  single.key_at = place.key_at;
  single.is_read = single.has_read_deadline = true;
  single.place = place.place;
  if (place.form != Form::kElement) single.place.number += key;
  single.arrived = place.arrived;
  single.deadline = place.deadline;
  single.lost_before = place.lost_before;
  single.excused_before = place.excused_before;
  single.args.Assign(std::array{std::string_view("GET"), place.row->NameOf(key)});
  single.slots.push_back(place.row->SlotOf(key));
}

void Session::PassOnKeys(RelayedRequest& first) {
  link_->Output() += first.reply;
  first.reply.clear();
  first.row->PassOn(link_->Output());
}

void Session::AdvanceRow(RelayedRequest& first) {
  KeyRow& row = *first.row;
  if (!row.IsAnswered() && row[row.next()].state == KeyRow::State::kStoodInFor)
    AnswerKey(first, row.next(), [](Reply& /*passed_on_already*/) {});
  if (row.HoldsRepliesBack()) return;
  PassOnKeys(first);
  if (row.IsAnswered() || row[row.next()].state != KeyRow::State::kPostponed) return;
  row[row.next()].state = KeyRow::State::kStoodInFor;
  RelayedRequest& single = requests_.emplace_front();
  StandIn(single, first, row.next());
  single.state = State::kPostponed;
  Recount(single);
}

}  // namespace gimbal::gateway
