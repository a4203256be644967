#include "gateway/request_kinds.h"

#include "client/command_kinds.h"
#include "client/names.h"
#include "command/multi/multi.h"

namespace gimbal::gateway {

bool IsMGet(Args args) { return IsWord(args[0], "mget"); }

bool NamesItsKeys(const Command& command) {
  return !command.reads_whole_slot || command.carries == Carries::kScript;
}

void AddKeys(const Command& command, Args args, RelayedRequest& request, KeyOrder& order) {
  const auto add_carried = [&](Args carried) {
    AddKeys(*FindCommand(carried[0]), carried, request, order);
  };
  if (command.carries == Carries::kOneRequest)
    return add_carried(args.subspan(client::kWordsOfOnce));
  if (command.carries == Carries::kTransaction) {
    const TransactArguments transaction = TransactArguments::Of(args).value_or(TransactArguments{});
    for (size_t i = 0; i < transaction.watched.size(); i += 2)
      order.Add(request, transaction.watched[i]);
    for (const Args carried : transaction.requests) add_carried(carried);
    return;
  }
  request.writes_any_key |= !NamesItsKeys(command) && command.access == Access::kWrite;
  const KeyPositions keys = command.keys;
  for (size_t i = keys.first; i <= keys.LastOf(args); i = keys.After(i))
    order.Add(request, args[i]);
}

bool MayBeARepeat(RelayedRequest::Form form, Args args) {
  if (form != RelayedRequest::Form::kExec) return client::CarriesABareName(args);
  bool is_named = false;
  ForEachQueued(ExecArguments::Of(args).queued, [&](Args queued) {
    is_named |= client::CarriesABareName(queued);
    return true;
  });
  return is_named;
}

}  // namespace gimbal::gateway
