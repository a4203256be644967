#include "store/log/segment_view.h"

namespace gimbal {

size_t SegmentView::AppendTo(std::string& out, VersionRange versions, size_t from,
                             size_t to) const {
  size_t run_start = 0;
  size_t run_end = 0;
  size_t resume_at = bytes.size();
  ForEachAlive([&](const Record& record, size_t offset) {
    if (offset >= to) resume_at = std::min(resume_at, offset);
    if (offset < from || offset >= to || !versions.Contains(record.version)) return;
    if (record.IsTombstone() && offset < tombstones_from) return;
    if (offset != run_end) {
      out += bytes.substr(run_start, run_end - run_start);
      run_start = offset;
    }
    run_end = offset + EncodedRecord::SizeOf(record);
  });
  out += bytes.substr(run_start, run_end - run_start);
  return resume_at;
}

}  // namespace gimbal
