#include "coordinator/decide/survey.h"

#include <algorithm>

namespace gimbal::coordination {
namespace {

// A shard ignores a query until it has the map, which may come only in answer to its next report.
constexpr Duration kRepeatUnansweredAfter = kReportInterval / 2;
// The status is as old as this.
constexpr Duration kRepeatAnsweredAfter = 500ms;

}  // namespace

void Survey::Refresh() {
  oldest_ = {context_.clock.Now(), context_.draft.version()};
  for (auto& [node, shard] : shards_) shard.asked_at = Instant::min();
}

std::vector<NodeId> Survey::Shards() const {
  std::vector<NodeId> shards;
  for (const auto& [id, server] : context_.map().servers()) {
    if (!context_.IsRunning(id) || !context_.reports.Hears(id)) continue;
    for (uint16_t shard = 0; shard < server.shards; ++shard) shards.push_back({id, shard});
  }
  return shards;
}

void Survey::Review(bool wanted) {
  if (!wanted) {
    oldest_.reset();
    return shards_.clear();
  }
  if (!oldest_) Refresh();
  std::erase_if(shards_, [&](const auto& at) { return !context_.map().IsLive(at.first.server); });
  const Instant now = context_.clock.Now();
  for (const NodeId node : Shards()) {
    Shard& shard = shards_[node];
    const Duration rest = IsFresh(shard) ? kRepeatAnsweredAfter : kRepeatUnansweredAfter;
    if (shard.asked_at > now - rest) continue;
    shard.asked_at = now;
    outbox_.Send(node, SpanQuery{now, oldest_->map_version});
  }
}

void Survey::Take(NodeId from, const SpanReply& reply) {
  const auto shard = shards_.find(from);
  if (shard == shards_.end()) return;
  const auto order = [](const SpanQuery& query) {
    return std::pair(query.map_version, query.sent_at);
  };
  if (order(reply.query) >= order(shard->second.reply.query)) shard->second.reply = reply;
}

bool Survey::IsFresh(const Shard& shard) const {
  const SpanQuery& query = shard.reply.query;
  return oldest_ && query.sent_at >= oldest_->sent_at && query.map_version >= oldest_->map_version;
}

std::optional<NodeId> Survey::Awaited() const {
  for (const NodeId node : Shards()) {
    const auto shard = shards_.find(node);
    if (shard == shards_.end() || !IsFresh(shard->second)) return node;
  }
  return std::nullopt;
}

std::vector<HeldSpan> Survey::SpansOf(const Tablet& tablet) const {
  std::vector<HeldSpan> held;
  for (const auto& [node, shard] : shards_) {
    const std::vector<Span>& spans = shard.reply.spans;
    const auto first = std::ranges::partition_point(
        spans, [&](const Span& span) { return span.slots.last < tablet.slots.first; });
    for (Span span : std::span(first, spans.end())) {
      if (!span.slots.Overlaps(tablet.slots)) break;
      span.slots = span.slots.Intersect(tablet.slots);
      // No shard of this cluster has gone past its map.
      const bool is_ahead = span.installed > tablet.epoch ||
                            std::max(span.through, span.log_end) > EndOf(tablet.epoch);
      if (!is_ahead && context_.IsRunning(node.server) && context_.reports.Hears(node.server)) {
        held.push_back({node, span});
      }
    }
  }
  return held;
}

}  // namespace gimbal::coordination
