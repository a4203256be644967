// How a session takes the requests that a shard passes on: see shard/passage.h.

#include <algorithm>
#include <utility>

#include "command/arguments.h"
#include "command/table.h"
#include "gateway/session.h"

namespace gimbal::gateway {

Duration Session::NoteHeader(Args words) {
  header_ = PassedRequest::Of(words);
  input_arrival_.at = std::min(input_arrival_.at, now_ - header_->waited);
  input_arrival_.earliest =
      std::min(input_arrival_.earliest, services_.FullTime(now_) - header_->waited);
  return {};
}

Route Session::Resolve(Args& args, Reply& reply) {
  const std::optional<PassedRequest> header = std::exchange(header_, std::nullopt);
  if (!header || !IsWord(args[0], "exec")) return services_.commands.Resolve(args, client_, reply);
  // The shard has checked and queued its commands.
  const Command* exec = FindCommand(args[0]);
  return {.command = exec, .slot = header->slot, .writes = header->writes, .counted_as = exec};
}

}  // namespace gimbal::gateway
