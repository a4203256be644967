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

bool Session::IsMultiplexedAndAtRest() const {
  return client_.multiplexed && Authenticated() && Idle() && Ready() && MayBePutOff();
}

Session::Belongings Session::TakeBelongings() {
  return {std::move(client_),
          replies_.is_numbered() ? std::optional(replies_.next_number()) : std::nullopt,
          has_named_a_key_};
}

void Session::TakeOver(Belongings belongings) {
  TakeOverClient(services_.commands, client_, std::move(belongings.client));
  if (belongings.next_number) replies_.BeginNumbering(*belongings.next_number);
  has_named_a_key_ = belongings.has_named_a_key;
  guard_.Review(client_);
  --services_.sessions_opened;
}

}  // namespace gimbal
