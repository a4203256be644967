#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>
#include <variant>

#include "base/ids.h"
#include "protocol/cluster_map.h"
#include "protocol/log_messages.h"
#include "protocol/pull_messages.h"
#include "protocol/report_messages.h"

namespace gimbal {

// A part of a long message's encoding. The pieces of one message come in order on one connection,
// and only whole messages come between them. Connections make and join them; the protocol never
// sees one. Format 2 does not have this.
struct Piece {
  // Of the message, after this piece.
  uint32_t bytes_to_come = 0;
  std::string_view bytes;
  GIMBAL_FIELDS(bytes_to_come, bytes)
};

// The receiver of a connection has read this many steps of its bytes; see SendWindow. The protocol
// never sees one. Format 2 does not have this.
struct Receipt {
  uint64_t steps = 0;
  GIMBAL_FIELDS(steps)
};

// The position in this list is the tag on the wire: add only at the end.
using Message = std::variant<Append, Ack, Ping, Pong, Seal, Sealed, Install, Outcome, KeyPull,
                             KeyReply, SlotPull, SlotChunk, Report, LoadReport, MapWanted,
                             MapUpdate, Probe, Echo, Relayed, LatencyReport, MapCheck, MapChecked,
                             Piece, SizeQuery, SizeReply, LinkReport, Receipt>;

// The longest message is the Install or Sealed of a merge. A backup may hold two of the owner's
// windows, since it hears of commits late, and encoding less than triples the smallest entries.
inline constexpr size_t kMessageBytesMax = size_t{1} << 30;
static_assert(kTabletsPerMergeMax * 2 * (3 * kPendingBytesMax + kEntryBytesMax) < kMessageBytesMax);

void EncodeMessage(const Message& message, std::string& out);

// Returns nothing if the bytes are malformed. The message's views point into `bytes`.
std::optional<Message> DecodeMessage(std::string_view bytes);

// Whether the bytes hold a kind of message that this format does not have.
inline bool IsUnknownMessage(std::string_view bytes) {
  return !bytes.empty() && static_cast<uint8_t>(bytes[0]) >= std::variant_size_v<Message>;
}

// Bulk data has its own connections, so that nothing urgent queues behind it.
enum class Lane : uint8_t { kUrgent, kBulk };

inline Lane LaneOf(const Message& message) {
  return std::holds_alternative<SlotPull>(message) || std::holds_alternative<SlotChunk>(message)
             ? Lane::kBulk
             : Lane::kUrgent;
}

struct ListedChunk;

// Where protocol code puts its messages. They may be lost, delayed, repeated or reordered, but
// never reach another incarnation than the one named. Send() copies what it needs and never calls
// back; a node may send to itself.
class Outbox {
 public:
  virtual ~Outbox() = default;
  virtual void Send(NodeId to, const Message& message) = 0;
  // Offers a chunk to be gathered on another thread. An outbox that has such a thread takes the
  // chunk, pins its records and returns true. Otherwise the caller gathers it and calls Send().
  virtual bool TakeChunk(NodeId /*to*/, ListedChunk& /*listed*/) { return false; }
};

}  // namespace gimbal
