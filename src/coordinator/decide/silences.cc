#include "coordinator/decide/silences.h"

#include <algorithm>

namespace gimbal::coordination {
namespace {

// For a server that nobody speaks for or against, and for any while most are unheard.
constexpr Duration kLongUnheard = 1s;
// After a cut, connections come back one by one.
constexpr Duration kReconnectTime = 2s;
// So many silent at once are a zone that is lost, or a network that is full.
constexpr size_t kCrowd = 10;
constexpr Duration kGraceOfACrowd = 3s;

}  // namespace

void Silences::Review() {
  WeighTheSilence();
  CountTheHeard();
  FindTheMissing();
}

bool Silences::IsInTouch() const {
  return hears_most_since_ && context_.clock.Now() - *hears_most_since_ >= kReconnectTime;
}

// Connections come back one by one, so the last keep the grace that their company earned them.
void Silences::WeighTheSilence() {
  std::set<ServerId> silent;
  size_t accused = 0;
  late_ = 0;
  for (const auto& [id, server] : context_.map().servers()) {
    const Duration unheard = context_.reports.Unheard(id);
    if (server.state == ServerState::kDown || unheard < kLate || context_.reports.HasHungUp(id)) {
      continue;
    }
    silent.insert(id);
    if (unheard < kUnheard + kLongGrace) ++late_;
    if (unheard >= kUnheard && context_.links.IsAccused(id)) ++accused;
  }
  silent_ = silent.size();
  std::erase_if(silent_in_company_, [&](ServerId id) { return !silent.contains(id); });
  if (accused >= kCopies || silent_ >= kCrowd) silent_in_company_ = std::move(silent);
}

void Silences::CountTheHeard() {
  size_t live = 0;
  size_t heard = 0;
  for (const auto& [id, server] : context_.map().servers()) {
    if (server.state == ServerState::kDown) continue;
    ++live;
    if (context_.reports.Hears(id)) ++heard;
  }
  if (2 * heard <= live) {
    hears_most_since_.reset();
  } else if (!hears_most_since_) {
    hears_most_since_ = context_.clock.Now();
  }
}

// A peer that is heard, and does not complain, vouches for a server.
void Silences::FindTheMissing() {
  missing_.clear();
  for (const auto& [id, server] : context_.map().servers()) {
    const Duration unheard = context_.reports.Unheard(id);
    if (server.state != ServerState::kDown && unheard >= kLongUnheard && unheard >= Limit(id)) {
      missing_.insert(id);
    }
  }
  if (missing_.empty()) return;
  const auto is_heard = [&](NodeId node) { return context_.reports.Hears(node.server); };
  for (const Tablet& tablet : context_.map().tablets()) {
    if (std::ranges::none_of(tablet.members, is_heard)) continue;
    for (const NodeId member : tablet.members) missing_.erase(member.server);
  }
}

// More servers than crash together have more likely lost a switch, or their machine, for a moment.
// If it is most of them, the rest could not take their place anyway.
Duration Silences::Grace(ServerId id) const {
  if (silent_ >= kCrowd) {
    return patience_.Grace(hears_most_since_ ? kGraceOfACrowd : kGraceInCongestion);
  }
  const bool congested = context_.links.IsCongested();
  if (silent_in_company_.contains(id) || (congested && patience_.AreMany())) {
    return patience_.Grace(kLongGrace);
  }
  return patience_.Grace(late_ >= kCopies || congested ? kGraceInDoubt : 0ms);
}

Duration Silences::Limit(ServerId id) const {
  const Duration grace = context_.reports.HasHungUp(id) ? Duration{} : Grace(id);
  return std::max(kUnheard + grace, hears_most_since_ ? Duration{} : kLongUnheard);
}

}  // namespace gimbal::coordination
