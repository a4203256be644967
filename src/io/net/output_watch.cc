#include "io/net/output_watch.h"

#include <utility>

namespace gimbal {
namespace {

// It outlasts TCP's first timeout. After that the other host is more likely gone.
constexpr Duration kUnheardMax = 400ms;

}  // namespace

void OutputWatch::Look(uint64_t look, Stream& stream, uint64_t written,
                       LinkBudget::Outputs& outputs) {
  const TcpCounts now = TcpCountsOf(stream.socket());
  const TcpCounts before = std::exchange(counts_, now);
  const uint64_t written_before = std::exchange(written_, written);
  // A connection within the process has no segments.
  if (std::exchange(look_, look) + 1 != look || now.segments == 0) return;
  const uint64_t delivered = now.bytes_delivered - before.bytes_delivered;
  outputs.backlog_growth +=
      static_cast<double>(static_cast<int64_t>(written - written_before - delivered));
  const bool reader_has_room = now.reader_full_us == before.reader_full_us;
  const bool is_strained = now.unheard_for < kUnheardMax &&
                           (now.is_repeating || (now.bytes_unsent > 0 && reader_has_room));
  outputs.strained += is_strained;
  outputs.active += is_strained || delivered > 0;
}

}  // namespace gimbal
