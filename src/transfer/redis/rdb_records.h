#pragma once

#include <algorithm>
#include <string>
#include <string_view>

#include "command/collection/parts.h"
#include "command/rdb/value.h"

namespace gimbal::transfer {

// A deadline of a source's, on a clock that is so far ahead of the source's. 0 stays for none.
inline WallMs Shifted(WallMs deadline, WallMs ahead) {
  if (deadline == 0 || ahead == 0) return deadline;
  return std::max<WallMs>(std::min(deadline, INT64_MAX / 2) + ahead, 1);
}

// Makes a key's records of what an RDB file or DUMP has of it.
class RecordMaker {
 public:
  // The value must have no obstacle. Its fields' deadlines are shifted; the key's is as given.
  void Make(std::string_view key, const rdb::Value& value, WallMs deadline, WallMs ahead,
            collection::PartWriter::Output output);

 private:
  bool EncodeAsPlainHash(const rdb::Value& value);

  std::string plain_hash_;
};

}  // namespace gimbal::transfer
