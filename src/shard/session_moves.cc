// How a connection passes to another of the server's threads.

#include <utility>

#include "command/table.h"
#include "command/take_over.h"
#include "shard/session.h"

namespace gimbal {

bool Session::BeginsItsWork(std::string_view input) const {
  if (has_named_a_key_ || client_.multiplexed || !Authenticated() || !Idle() || !Ready())
    return false;
  // A longer request would be parsed here again with each of its pieces.
  constexpr size_t kLookedAtBytesMax = 4096;
  input = input.substr(0, kLookedAtBytesMax);
  RequestParser parser;
  if (parser.Parse(input) != RequestParser::Status::kRequest || parser.args().empty()) return false;
  const Command* command = FindCommand(parser.args()[0]);
  return command != nullptr && command->on_slot != nullptr;
}

void Session::TakeOver(ClientState client) {
  TakeOverClient(services_.commands, client_, std::move(client));
  --services_.sessions_opened;
}

}  // namespace gimbal
