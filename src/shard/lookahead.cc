#include "shard/lookahead.h"

#include "base/slot.h"

namespace gimbal {
namespace {

// A large request is offered again and again while it arrives, and gains nothing from a hint.
constexpr size_t kBytesMax = size_t{16} * 1024;

}  // namespace

size_t Lookahead::Note(std::string_view input) {
  input = input.substr(0, kBytesMax);
  const size_t offered = input.size();
  parser_.Restart();
  while (!prefetcher_.IsFull() && parser_.Parse(input) == RequestParser::Status::kRequest) {
    // Nearly every command has its key there.
    if (const Args args = parser_.args(); args.size() > 1) {
      prefetcher_.Add(SlotOfKey(args[1]), {args[1]});
    }
  }
  return offered - input.size();
}

}  // namespace gimbal
