#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "store/record/record.h"

namespace gimbal::transfer {

struct Tally {
  // Keys; or commands, from a file of those.
  uint64_t records = 0;
  uint64_t bytes = 0;
  // Keys that could not be copied, and the first few of them with the reason.
  uint64_t left_out = 0;
  std::vector<std::string> left_out_examples;
  // Keys of the source that are not in its database 0.
  uint64_t in_other_databases = 0;
  // At least so many rows of a file had the key of an earlier row.
  uint64_t repeated_keys = 0;
  // Why more may be missing, though all that was found has been copied.
  std::string doubt;

  // The parts of a collection count as one record.
  void Count(const Record& record);
  void Add(const Tally& later);
  // `what` finishes "the key is ...".
  void LeaveOut(std::string_view key, std::string_view what);
};

}  // namespace gimbal::transfer
