#include "shard/lookahead.h"

namespace gimbal {
namespace {

// A large request is offered again and again while it arrives, and gains nothing from a hint.
constexpr size_t kBytesMax = size_t{16} * 1024;

}  // namespace

std::span<const Lookahead::Parsed> Lookahead::Note(std::string_view input) {
  input = input.substr(0, kBytesMax);
  parser_.Restart();
  size_t count = 0;
  std::span<std::string_view> room = args_;
  while (count < kRequestsMax && !prefetcher_.IsFull() && input.starts_with('*')) {
    const size_t before = input.size();
    if (parser_.Parse(input) != RequestParser::Status::kRequest) break;
    const Args args = parser_.args();
    if (args.size() > room.size()) break;
    for (size_t i = 0; i < args.size(); ++i) room[i] = args[i];
    Parsed& parsed = parsed_[count++];
    parsed = {room.first(args.size()), before - input.size()};
    room = room.subspan(args.size());
    if (args.size() < 2) continue;
    parsed.known = {args[1], SlotOfKey(args[1])};
    prefetcher_.Add(parsed.known.slot, {args[1]});
  }
  return std::span(parsed_).first(count);
}

}  // namespace gimbal
