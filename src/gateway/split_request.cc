#include "gateway/split_request.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "base/slot.h"

namespace gimbal::gateway {

void SplitRequest::Begin(const Command& command, Args args) {
  command_ = &command;
  next_ = 0;
  if (command.split == Split::kOneForEachKey) return words_.Assign(args.subspan(1));
  // Keys of one slot keep their order, so the last value of a repeated key still wins.
  const size_t step = command.keys.step;
  std::vector<std::pair<Slot, size_t>> places;
  for (size_t i = 1; i < args.size(); i += step) places.emplace_back(SlotOfKey(args[i]), i);
  std::ranges::sort(places);
  std::vector<std::string_view> sorted;
  for (const auto& [slot, place] : places) {
    std::ranges::copy(args.subspan(place, step), std::back_inserter(sorted));
  }
  words_.Assign(sorted);
}

Args SplitRequest::TakePart() {
  const Args words = words_.args();
  if (command_->split == Split::kOneForEachKey) {
    part_ = {"GET", words[next_++]};
    return part_;
  }
  part_ = {command_->name};
  for (const Slot slot = SlotOfKey(words[next_]); HasMore() && SlotOfKey(words[next_]) == slot;) {
    for (int i = 0; i < command_->keys.step; ++i) part_.push_back(words[next_++]);
  }
  return part_;
}

void SplitRequest::Clear() {
  words_.Clear();
  next_ = 0;
  if (part_.capacity() > 2) std::vector<std::string_view>().swap(part_);
}

void PartReplies::Add(std::string_view reply) {
  const std::string_view text = reply.substr(1, reply.size() - 3);
  const bool failed = reply.starts_with('-');
  if (failed && first_error_.empty()) first_error_ = text;
  any_may_have_run_ |= !failed || text.starts_with("UNCERTAIN");
  has_status_ |= reply.starts_with('+');
  if (reply.starts_with(':')) sum_ += ParseInteger(text).value_or(0);
}

void PartReplies::Finish(bool writes, Reply reply) {
  const PartReplies all = std::exchange(*this, {});
  if (all.first_error_.empty()) return all.has_status_ ? reply.Ok() : reply.Integer(all.sum_);
  if (!writes || !all.any_may_have_run_ || all.first_error_.starts_with("UNCERTAIN")) {
    return reply.Error(all.first_error_);
  }
  reply.Error(fmt::format("UNCERTAIN the write may be applied to only some of its keys: {}",
                          all.first_error_));
}

}  // namespace gimbal::gateway
