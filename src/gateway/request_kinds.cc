#include "gateway/request_kinds.h"

#include "client/command_kinds.h"
#include "client/names.h"
#include "command/multi/multi.h"

namespace gimbal::gateway {

bool IsMGet(Args args) { return IsWord(args[0], "mget"); }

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
