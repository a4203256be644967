#include "command/node/request_counts.h"

#include <algorithm>

#include "command/table.h"

namespace gimbal {

// Scripts can make up any number of codes, of any bytes, so those are counted as ERR beyond a few.
void RequestCounts::NoteError(const Command* command, std::string_view reply) {
  constexpr size_t kCodesMax = 64;
  constexpr size_t kCodeBytesMax = 32;
  std::string_view code = reply.substr(1, reply.find_first_of(" \r") - 1);
  const bool is_rejection =
      code == "MOVED" || code == "TRYAGAIN" || code == "CLUSTERDOWN" || code == "OOM";
  const bool is_word = !code.empty() && code.size() <= kCodeBytesMax &&
                       std::ranges::all_of(code, [](char c) { return c >= 'A' && c <= 'Z'; });
  if (!is_word || (errors_.size() >= kCodesMax && !is_rejection && !errors_.contains(code)))
    code = "ERR";
  ++errors_[std::string(code)];
  OfCommand& counts = Of(command);
  ++(is_rejection ? counts.rejected : counts.failed);
  counts.calls += is_rejection ? 0 : 1;
}

RequestCounts::ByCommand RequestCounts::Commands() const {
  ByCommand by_name;
  for (const auto& [command, counts] : commands_) {
    if (command != nullptr) by_name[command->name] = counts;
  }
  return by_name;
}

}  // namespace gimbal
