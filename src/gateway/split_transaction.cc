#include "gateway/split_transaction.h"

#include <absl/container/flat_hash_map.h>

#include <utility>

#include "base/check.h"
#include "client/resp_writer.h"
#include "command/arguments.h"
#include "command/multi/multi.h"
#include "gateway/split_request.h"

namespace gimbal::gateway {
namespace {

// Returns where the value ends that begins at `at`. `replies` was written by a Reply.
size_t EndOfValue(std::string_view replies, size_t at) {
  for (int64_t values = 1; values > 0; --values) {
    const char type = replies[at];
    const size_t line_end = replies.find("\r\n", at);
    const int64_t size = ParseInteger(replies.substr(at + 1, line_end - at - 1)).value_or(-1);
    at = line_end + 2;
    if (size < 0) continue;
    if (type == '$' || type == '=') at += size + 2;
    if (type == '*' || type == '~') values += size;
    if (type == '%') values += 2 * size;
  }
  return at;
}

bool SpansSlots(const Command& command, Args request) {
  if (command.split == Split::kNever) return false;
  const Slot first = SlotOfKey(request[1]);
  for (size_t i = 1; i < request.size(); i += command.keys.step) {
    if (SlotOfKey(request[i]) != first) return true;
  }
  return false;
}

}  // namespace

class SplitTransaction::Cutter {
 public:
  Cutter(SplitTransaction& whole, bool in_order) : whole_(whole), in_order_(in_order) {}

  void Add(Args request) {
    Step& step = whole_.steps_.emplace_back();
    if (request[0].empty()) {
      step.known_reply = request[1];
    } else if (step.command = FindCommand(request[0]); !SpansSlots(*step.command, request)) {
      Queue(SlotOfKey(request[step.command->keys.first]), request, step);
    } else {
      SplitRequest pieces;
      for (pieces.Begin(*step.command, request); pieces.HasMore();) {
        const Args piece = pieces.TakePart();
        Queue(SlotOfKey(piece[1]), piece, step);
      }
    }
    whole_.bytes_ += sizeof(Step) + step.known_reply.size() + step.places.size() * sizeof(Place);
  }

 private:
  void Queue(Slot slot, Args request, Step& step) {
    std::vector<OfOneSlot>& parts = whole_.parts_;
    if (in_order_ && !parts.empty() && parts.back().slot != slot) part_of_.clear();
    const auto [found, is_new] = part_of_.try_emplace(slot, parts.size());
    if (is_new) parts.push_back({.slot = slot});
    OfOneSlot& part = parts[found->second];
    const size_t before = part.queued.size();
    AppendCommandHeader(request.size(), part.queued);
    for (const std::string_view word : request) AppendArgument(word, part.queued);
    whole_.bytes_ += part.queued.size() - before + (is_new ? sizeof(OfOneSlot) : 0);
    step.places.push_back({found->second, part.count++});
  }

  SplitTransaction& whole_;
  const bool in_order_;
  absl::flat_hash_map<Slot, uint32_t> part_of_;
};

std::optional<SplitTransaction> SplitTransaction::Cut(Args exec, bool in_order) {
  SplitTransaction whole;
  Cutter cutter(whole, in_order);
  size_t words = 0;
  ForEachQueued(ExecArguments::Of(exec).queued, [&](Args request) {
    words += request.size();
    if (words <= kArgsMax) cutter.Add(request);
    return words <= kArgsMax;
  });
  if (words > kArgsMax) return std::nullopt;
  return whole;
}

SplitTransaction::Part SplitTransaction::TakePart() {
  const OfOneSlot& part = parts_[taken_++];
  count_of_last_taken_ = std::to_string(part.count);
  return {part.slot, {"exec", count_of_last_taken_, part.queued}};
}

void SplitTransaction::AddReply(std::string_view reply) {
  OfOneSlot& part = parts_[answered_++];
  // A transaction with no watch gives nil only if its server has lost track of it.
  const bool is_an_array = reply.starts_with('*') && !reply.starts_with("*-");
  part.reply = is_an_array || reply.starts_with('-')
                   ? reply
                   : "-UNCERTAIN the cluster's reply does not fit the transaction\r\n";
  bytes_ += part.reply.size() + part.count * sizeof(uint32_t);
  has_failed_ |= !is_an_array;
  if (!is_an_array) return;
  part.bounds.push_back(reply.find('\n') + 1);
  while (part.bounds.size() <= part.count) {
    part.bounds.push_back(EndOfValue(reply, part.bounds.back()));
  }
  CHECK(part.bounds.back() == reply.size());
}

void SplitTransaction::GiveUpTheRest() {
  CHECK(answered_ == taken_);
  std::string refusal;
  Reply reply(refusal, Protocol::kResp2);
  ReplyTryAgain(reply, "an earlier command of this transaction has failed");
  for (; HasMore(); ++taken_) AddReply(refusal);
}

std::string_view SplitTransaction::ReplyAt(Place place) const {
  const OfOneSlot& part = parts_[place.part];
  if (part.bounds.empty()) return part.reply;
  const uint32_t begin = part.bounds[place.index];
  return std::string_view(part.reply).substr(begin, part.bounds[place.index + 1] - begin);
}

void SplitTransaction::WriteReply(Reply reply) const {
  reply.Array(steps_.size());
  for (const Step& step : steps_) {
    if (step.places.size() <= 1) {
      reply.Raw(step.places.empty() ? std::string_view(step.known_reply)
                                    : ReplyAt(step.places.front()));
    } else if (step.command->split == Split::kOneForEachKey) {
      reply.Array(step.places.size());
      for (const Place place : step.places) {
        // MGET takes a key of another type for absent.
        ReplyAt(place).starts_with("-WRONGTYPE") ? reply.Nil() : reply.Raw(ReplyAt(place));
      }
    } else {
      PartReplies pieces;
      for (const Place place : step.places) pieces.Add(ReplyAt(place));
      pieces.Finish(step.command->access == Access::kWrite, reply);
    }
  }
}

}  // namespace gimbal::gateway
