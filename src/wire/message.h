#pragma once

#include <cstddef>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <variant>

#include "base/ids.h"
#include "wire/cluster_map.h"
#include "wire/log_messages.h"
#include "wire/pull_messages.h"
#include "wire/relay_messages.h"
#include "wire/report_messages.h"
#include "wire/span_messages.h"
#include "wire/sweep_messages.h"
#include "wire/sync_messages.h"

namespace gimbal {

// A part of a long message's encoding. The pieces of one message come in order on one connection,
// and only whole messages come between them. Connections make and join them; the protocol never
// sees one.
struct Piece {
  bool last = false;
  std::string_view bytes;
  GIMBAL_FIELDS(last, bytes)
};

// The position in this list is the tag on the wire: add only at the end.
using Message =
    std::variant<Append, Ack, Ping, Pong, Seal, Sealed, Install, Outcome, KeyPull, KeyReply,
                 SlotPull, SlotChunk, Report, LoadReport, MapWanted, MapUpdate, Probe, Echo,
                 Relayed, LatencyReport, MapCheck, MapChecked, Piece, SizeQuery, SizeReply,
                 LinkReport, StopAnyway, ExpiryWanted, ExpiryRefused, SweepRequest, SweepReply,
                 SpanQuery, SpanReply, SyncQuery, SyncReply, RelayedRead, RelayedReply, DeathNotice,
                 CommitQuery, CommitReply, LoadNotice>;

// The longest message is the Install or Sealed of a merge. A backup may hold two of the owner's
// windows, since it hears of commits late, and encoding less than triples the smallest entries.
inline constexpr size_t kMessageBytesMax = size_t{1} << 30;
static_assert(kTabletsPerMergeMax * 2 * (3 * kPendingBytesMax + kEntryBytesMax) < kMessageBytesMax);

void EncodeMessage(const Message& message, std::string& out);

// The message's views point into `bytes`. Nothing if they are malformed.
std::optional<Message> DecodeMessage(std::string_view bytes);

// Of a kind that this format does not have.
inline bool IsUnknownMessage(std::string_view bytes) {
  return !bytes.empty() && static_cast<uint8_t>(bytes[0]) >= std::variant_size_v<Message>;
}

// Bulk data has its own connections, so that nothing urgent queues behind it.
enum class Lane : uint8_t { kUrgent, kBulk };

inline Lane LaneOf(const Message& message) {
  return std::holds_alternative<SlotChunk>(message) ? Lane::kBulk : Lane::kUrgent;
}

class IndexBuild;

// Where protocol code puts its messages. They may be lost, delayed, repeated or reordered, but
// never reach another incarnation than the one named. Send() copies what it needs and never calls
// back; a node may send to itself.
class Outbox {
 public:
  virtual ~Outbox() = default;
  virtual void Send(NodeId to, const Message& message) = 0;
  // An outbox that has another thread for the gathering overrides this, and pins the records.
  virtual void SendChunk(NodeId to, ListedChunk&& listed) {
    std::string buffer;
    Send(to, listed.Gather(buffer));
  }
  // Returns true if that thread will take all the steps, and then give the node a turn.
  virtual bool Delegate(const std::shared_ptr<IndexBuild>& /*index*/) { return false; }
};

}  // namespace gimbal
