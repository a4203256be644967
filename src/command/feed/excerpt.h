#pragma once

// What the change feed takes of a log entry or a snapshot.

#include <absl/functional/function_ref.h>

#include <optional>
#include <string>
#include <string_view>

#include "command/users.h"
#include "store/record/record.h"
#include "tablet/work_meter.h"
#include "wire/log_messages.h"

namespace gimbal::feed {

using RecordFinder = absl::FunctionRef<std::optional<Record>(const Key&)>;

// The two runs of an Item.
struct Excerpt {
  std::string_view records;
  std::string_view replaced;
};

// `find` gives what the member has before it applies the entry. Nothing if the entry changes a
// large collection, and the member cannot tell what that was before. The result lies in `buffer`.
std::optional<Excerpt> ExcerptOf(const Entry& entry, RecordFinder find, std::string& buffer);

// Either run of an excerpt, without the keys that the user may not see and their leaves.
std::string NarrowTo(const User& user, std::string_view run, WorkMeter& meter);

// Appends the keys and the leaves in a step of a snapshot. `user` may be null.
void AppendSnapshotStep(std::string_view step, Version version, const User* user, RecordFinder find,
                        WorkMeter& meter, std::string& out);

}  // namespace gimbal::feed
