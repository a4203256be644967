#include "store/log/gather_list.h"

#include "base/prefetch.h"
#include "store/record/record_layout.h"

namespace gimbal {
namespace {

// About as many records as a core can fetch at once.
constexpr size_t kRecordsAhead = 8;

}  // namespace

void GatherList::AppendTo(std::string& out) const {
  out += copied_;
  for (const SegmentView& segment : segments_) {
    segment.AppendTo(out, versions_, 0, segment.bytes.size());
  }
  const auto prefetch = [&](size_t i) {
    if (i < records_.size()) PrefetchLines(records_[i], kLinesPerRecord + 1);
  };
  for (size_t i = 0; i < kRecordsAhead; ++i) prefetch(i);
  for (size_t i = 0; i < records_.size(); ++i) {
    prefetch(i + kRecordsAhead);
    const EncodedRecord record(records_[i]);
    if (versions_.Contains(record.Decode().version)) out.append(records_[i], record.Size());
  }
}

}  // namespace gimbal
