#include "proxy/request_kinds.h"

#include "client/names.h"
#include "command/multi/multi.h"

namespace gimbal::proxy {

bool IsMGet(Args args) { return IsWord(args[0], "mget"); }

bool NamesItsKeys(const Command& command) {
  return !command.reads_whole_slot || command.carries == Carries::kScript;
}

void AddKeys(const Command& command, Args args, RelayedRequest& request, KeyOrder& order) {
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

}  // namespace gimbal::proxy
