#pragma once

#include <map>
#include <optional>
#include <vector>

#include "coordinator/decide/context.h"
#include "coordinator/decide/cut.h"
#include "wire/message.h"

namespace gimbal::coordination {

// Asks every running shard for the spans that it has, again and again while they are wanted.
class Survey {
 public:
  Survey(const Context& context, Outbox& outbox) : context_(context), outbox_(outbox) {}

  // From now on only answers count that are given later, and under the draft's map.
  void Refresh();
  // Sends the queries that are due. Once it is not `wanted`, it forgets the answers.
  void Review(bool wanted);
  void Take(NodeId from, const SpanReply& reply);

  // A shard of a server that runs and is heard, and that has not answered since Refresh().
  std::optional<NodeId> Awaited() const;
  // From the latest answers of those shards.
  std::vector<HeldSpan> SpansOf(const Tablet& tablet) const;

 private:
  struct Shard {
    Instant asked_at = Instant::min();
    SpanReply reply{.query = {.sent_at = Instant::min()}};
  };

  std::vector<NodeId> Shards() const;
  bool IsFresh(const Shard& shard) const;

  const Context& context_;
  Outbox& outbox_;
  // Set while the spans are wanted.
  std::optional<SpanQuery> oldest_;
  std::map<NodeId, Shard> shards_;
};

}  // namespace gimbal::coordination
