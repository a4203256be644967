#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "transfer/cluster/errand.h"
#include "transfer/commands/command_file.h"

namespace gimbal::transfer {

// Makes a job of commands of one slot: a TRANSACT that stops at its first error.
class Batch {
 public:
  // Whether the two, if next to each other in a batch, go as one command. Each would otherwise
  // rewrite a page of their collection.
  static bool Joins(const CommandItem& first, const CommandItem& second);

  // It is told of the first command, which is still to be added.
  Batch(const CommandItem& first, Job& job);

  // It keeps the job's cost up to date.
  void Add(const CommandItem& command);
  void Finish();
  void FinishAsItsOnlyCommand();

 private:
  Job& job_;
  std::optional<CommandItem> last_;
  // Where the number of the last command's words is among the job's.
  size_t count_at_ = 0;
  // The same for each command that was joined, with that number.
  std::vector<std::pair<size_t, size_t>> joined_;
};

}  // namespace gimbal::transfer
