// What a session changes in a reply, and notes of it, before that is final.

#include "base/error_codes.h"
#include "command/node/libraries.h"
#include "shard/executor.h"
#include "shard/session.h"

namespace gimbal {
namespace {

// An EXEC has used up its watches, so a client that did as these errors say would send it again
// without them. All mean that it was not applied. Told of a change, the client starts over.
bool InvitesARepeatWithoutWatches(const Route& route, std::string_view reply) {
  return route.watches && (HasCode(reply, "-TRYAGAIN") || HasCode(reply, "-CLUSTERDOWN") ||
                           HasCode(reply, "-MOVED"));
}

// ioredis follows MOVED at once, but takes each other refused request to a node of its own
// choosing.
bool MayBeRepeatedOutOfTurn(const Call& call, std::string_view reply, const ClientState& client) {
  return call.StopsItsPipeline(reply) && !HasCode(reply, "-MOVED") &&
         LibraryOf(client) == Library::kIoredis;
}

}  // namespace

void Session::NoteReply(const Call& call, const InputPlace& place, Args args, std::string& out,
                        size_t begin) {
  const Route& route = call.route;
  if (InvitesARepeatWithoutWatches(route, std::string_view(out).substr(begin))) {
    out.resize(begin);
    Reply(out, call.protocol).NilArray();
  } else if (HasCode(std::string_view(out).substr(begin), "-MOVED") && call.MayBeStopped()) {
    guard_.NoteRedirect(services_.clock.Now());
    const uint16_t handovers = services_.group.directory().Handovers(*route.slot);
    out.replace(begin, std::string::npos,
                redirects_.Steer({*route.slot, place, handovers}, out.substr(begin),
                                 services_.executor.map(), services_.clock.Now()));
  } else if (HasStops() &&
             MayBeRepeatedOutOfTurn(call, std::string_view(out).substr(begin), client_) &&
             !address_->stops.ClaimRepeat(call.AsAsked(place, args), services_.clock.Now())) {
    out.insert(begin + 1, "ERR not run, since another command in its slot was refused too: ");
  }
  const std::string_view reply = std::string_view(out).substr(begin);
  if (reply.starts_with('-') && route.command != nullptr && NameOf(*route.command) == "exec") {
    client_.multi.exec_failed = true;
  }
  if (client_.rate_limit != nullptr && reply.starts_with("-LARGE ")) {
    client_.rate_limit->GiveBack(route.commands, client_.user->rate_max);
  }
  services_.commands.counts().NoteReply(route.counted_as, reply);
}

}  // namespace gimbal
