#pragma once

// What is to be written to a slot waits as a run of items, from which requests are cut when they
// are due: a SLOTLOAD of records, or a TRANSACT of commands. Each is one entry in the tablet's log.

#include <absl/functional/function_ref.h>

#include <string>
#include <string_view>
#include <vector>

#include "command/command.h"
#include "store/record/record.h"
#include "transfer/transfer.h"

namespace gimbal::transfer {

enum class Item : char {
  kRecord,
  // Of a collection. It goes alone.
  kPart,
  kCommand,
  // It belongs to one transaction with the command before it.
  kJoinedCommand,
  // TRANSACT cannot carry it.
  kLoneCommand,
};

void AppendItem(Item kind, const Record& record, std::string& out);
// `line` is for error messages, and may be 0.
void AppendItem(Item kind, Args command, uint64_t line, std::string& out);

void VisitItems(std::string_view items, absl::FunctionRef<void(const Record&)> on_record,
                absl::FunctionRef<void(const Command&, Args, uint64_t line)> on_command);

struct Batch {
  Item kind = Item::kRecord;
  // Its words are views of the items, and of `run`.
  Courier::Job job;
  // How much of the items it has.
  size_t item_bytes = 0;
  std::string run;
  // Of each command.
  std::vector<uint64_t> lines;
};

// Both make `batch` of the first items, up to about that cost.
void CutRecords(Slot slot, Keep keep, std::string_view items, size_t cost, Batch& batch);
// With no cost, it is the first command as it was given.
void CutCommands(std::string_view items, size_t cost, Batch& batch);

}  // namespace gimbal::transfer
