#pragma once

#include <vector>

#include "tablet/log/replicas.h"
#include "tablet/slots/slot_table.h"
#include "wire/span_messages.h"

namespace gimbal {

// All of a shard's copies, as a SpanReply lists them.
std::vector<Span> ListSpans(const SlotTable& slots, const Replicas& replicas);

}  // namespace gimbal
