#include "shard/redirect_guard.h"

#include <absl/hash/hash.h>
#include <absl/strings/match.h>

#include <string_view>

namespace gimbal {
namespace {

// A program that has just connected has yet to show how it works.
constexpr Duration kUnknownFor = 2s;

}  // namespace

void RedirectGuard::Review(const ClientState& client) {
  const Library library = LibraryOf(client);
  const bool is_listed =
      library == Library::kRedisPy || library == Library::kIoredis || library == Library::kRuby;
  const bool is_safe =
      client.multiplexed || client.keeps_watch || absl::StrContains(client.name, "follows-moved");
  library_ = is_listed && !is_safe ? library : Library::kOther;
  // Its writes may all go to other servers, so only its rights show that it has none.
  is_asyncio_ = library_ == Library::kRedisPy && client.greets_in_one_go &&
                client.rights == Rights::kReadWrite;
  const std::string_view address = client.address;
  host_ = absl::HashOf(address.substr(0, address.rfind(':')), library_);
}

void RedirectGuard::NoteRequest(const Route& route, const InputPlace& place, bool follows_a_write,
                                Instant now) {
  const bool is_pipelined_with_a_write =
      (route.writes ? last_request_ : last_write_) > place.answered;
  const bool is_dependent =
      follows_a_write || (is_pipelined_with_a_write && *route.slot == last_slot_);
  if (is_dependent || is_asyncio_ || (library_ == Library::kRuby && is_pipelined_with_a_write)) {
    hazards_.Note(host_, now);
  }
  last_slot_ = *route.slot;
  last_request_ = place.number;
  if (route.writes) last_write_ = place.number;
}

bool RedirectGuard::ForbidsRedirect(const Route& route, bool has_successor,
                                    const ClientState& client, Instant now) const {
  if (!Applies(client)) return false;
  if (client.multi.watch_follows_moved) return true;
  const bool is_hazard = hazards_.IsRecent(host_, now);
  // What passes for ruby-redis may be any tool, which must get its MOVED at once.
  if (library_ == Library::kRuby) return is_hazard || (route.writes && has_successor);
  // One MOVED has ioredis load the whole map, and harms no other request.
  if (library_ == Library::kIoredis && !route.writes) return false;
  return is_hazard || now < client.connected_at + kUnknownFor;
}

}  // namespace gimbal
