#include "shard/pipeline_stops.h"

#include <absl/hash/hash.h>

#include <algorithm>

#include "base/marks.h"

namespace gimbal {
namespace {

// TRYAGAIN asks for 50 ms, and a client's timer may be early.
constexpr Duration kRest = 40ms;

// Of its start, so that refusing a large request stays cheap.
uint64_t HashOf(Args args) {
  constexpr size_t kWordsMax = 16;
  constexpr size_t kBytesMax = 256;
  uint64_t hash = args.size();
  for (const std::string_view arg : args.first(std::min(args.size(), kWordsMax))) {
    hash = absl::HashOf(hash, arg.size(), arg.substr(0, kBytesMax));
  }
  return hash;
}

}  // namespace

void InputPlaces::BeginInput(Instant arrived, size_t unanswered) {
  if (!paused_at_) return;
  const Duration pause = std::max(arrived - *std::exchange(paused_at_, std::nullopt), Duration{});
  last_.silence += pause;
  last_.answered = last_.number - std::min<uint64_t>(unanswered, last_.number);
  if (pause >= kRest && unanswered == 0) last_.answered_before_rest = last_.answered;
}

bool PipelineStops::Refusal::Reaches(const InputPlace& place, Instant now) const {
  return now < ends_by && (place.answered < last || place.silence < until_silence);
}

void PipelineStops::Add(const Asked& refused, std::string_view reply, Instant now, Duration pause) {
  // A client follows a redirect at once, and must not find it here again when it is sent back.
  if (IsAboutTheMap(reply)) pause = {};
  const std::lock_guard lock(mutex_);
  if (last_reply_ == nullptr || *last_reply_ != reply) {
    last_reply_ = std::make_shared<const std::string>(reply);
  }
  Keep(refused,
       {.last = refused.place.number,
        .until_silence = refused.place.silence + pause,
        .ends_by = now + kStopMax,
        .reply = last_reply_},
       now);
}

void PipelineStops::Keep(const Asked& refused, Refusal added, Instant now) {
  if (refusals_.size() >= sweep_at_size_) {
    absl::erase_if(refusals_, [&](const auto& entry) { return now >= entry.second.ends_by; });
    sweep_at_size_ = 2 * refusals_.size();
  }
  added.claimed.reset();
  added.first = refused.place.number;
  added.hash_of_first = HashOf(refused.args);
  for (const uint64_t subject : refused.subjects) {
    Refusal& kept = refusals_[{subject, refused.writes}];
    const Refusal old = std::exchange(kept, added);
    if (old.reply == nullptr || !old.Reaches(refused.place, now)) continue;
    if (old.first < kept.first) {
      kept.first = old.first;
      kept.hash_of_first = old.hash_of_first;
    }
    kept.claimed = old.claimed;
    kept.last = std::max(kept.last, old.last);
    kept.until_silence = std::max(kept.until_silence, old.until_silence);
    kept.ends_by = std::max(kept.ends_by, old.ends_by);
  }
  last_ = std::max(last_, added.last);
  until_silence_ = std::max(until_silence_, added.until_silence);
  size_ = refusals_.size();
}

const PipelineStops::Refusal* PipelineStops::Find(Subject subject, const Asked& request,
                                                  Instant now) {
  const auto found = refusals_.find(subject);
  if (found == refusals_.end()) return nullptr;
  const Refusal& refusal = found->second;
  return request.place.number > refusal.first && refusal.Reaches(request.place, now) ? &refusal
                                                                                     : nullptr;
}

bool PipelineStops::Stop(const Asked& request, Instant now, std::string& out) {
  const std::lock_guard lock(mutex_);
  for (const uint64_t subject : request.subjects) {
    const Refusal* write = Find({subject, true}, request, now);
    const Refusal* read = Find({subject, false}, request, now);
    const Refusal* first =
        write == nullptr || (read != nullptr && read->first < write->first) ? read : write;
    if (first == nullptr) continue;
    if (request.place.answered_before_rest >= first->last &&
        HashOf(request.args) == first->hash_of_first) {
      for (const bool writes : {true, false}) refusals_.erase(Subject{subject, writes});
      size_ = refusals_.size();
      continue;
    }
    const Refusal* refusal = write == nullptr && request.writes ? read : write;
    if (refusal == nullptr || Planted("request.runs_behind_a_refused_one")) continue;
    Mark("request.stopped_behind_a_refusal");
    out += *refusal->reply;
    // It stops others in turn, but no longer, or a steady stream would never get through.
    Keep(request, *refusal, now);
    return true;
  }
  return false;
}

void PipelineStops::Widen(const Asked& whole, Instant now) {
  const std::lock_guard lock(mutex_);
  for (const uint64_t subject : whole.subjects) {
    const auto found = refusals_.find(Subject{subject, whole.writes});
    if (found != refusals_.end() && found->second.last == whole.place.number)
      return Keep(whole, found->second, now);
  }
}

bool PipelineStops::ClaimRepeat(const Asked& refused, Instant now) {
  const std::lock_guard lock(mutex_);
  const Repeat claim{refused.place.number, HashOf(refused.args)};
  const auto is_anothers = [&](Subject subject) {
    const auto found = refusals_.find(subject);
    if (found == refusals_.end() || !found->second.Reaches(refused.place, now)) return false;
    const std::optional<Repeat>& earlier = found->second.claimed;
    return earlier && (earlier->hash != claim.hash || refused.place.answered < earlier->number);
  };
  for (const uint64_t subject : refused.subjects) {
    if (is_anothers({subject, true}) || (refused.writes && is_anothers({subject, false})))
      return false;
    const auto own = refusals_.find(Subject{subject, refused.writes});
    if (own != refusals_.end()) own->second.claimed = claim;
  }
  return true;
}

void PipelineStops::ForgetBefore(const InputPlace& place) {
  const std::lock_guard lock(mutex_);
  if (place.answered >= last_ && place.silence >= until_silence_) {
    decltype(refusals_)().swap(refusals_);
  } else if (4 * refusals_.size() >= 3 * sweep_at_size_) {
    absl::erase_if(refusals_,
                   [&](const auto& entry) { return !entry.second.Reaches(place, Instant::min()); });
  } else {
    return;
  }
  sweep_at_size_ = 2 * refusals_.size();
  size_ = refusals_.size();
}

size_t PipelineStops::MemoryBytes() const {
  // With its share of the table's spare room, or a reply of its own.
  constexpr size_t kBytesPerRefusal = 160;
  return size_.load(std::memory_order_relaxed) * kBytesPerRefusal;
}

}  // namespace gimbal
