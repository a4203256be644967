// Prints docs/commands.md.

#include <absl/strings/ascii.h>
#include <absl/strings/str_replace.h>
#include <fmt/format.h>

#include "command/table.h"
#include "command/unsupported.h"

namespace gimbal {
namespace {

constexpr std::string_view kIntroduction = R"(# Commands

<!-- Generated from src/command/table.cc by `build/command_docs > docs/commands.md`. -->

Gimbal speaks the Redis Cluster protocol: RESP2, RESP3 and inline. Commands reply as in Redis 7.0,
error texts included, except where this page says otherwise; a test compares the two.

- A key may have 64 KiB, a value 1 MiB, a request 8 MiB in 65,536 arguments, and a reply 16 MiB, or 8 on a server that is nearly full.
- A request whose work is estimated at over 30 ms gets an error and changes nothing. That allows an `MSET` or `MGET` of as many short
  keys as fit in a request, but not a `DEL` of more than about 55,000.
- A hash, a list, a set or a sorted set may have 10,000,000 elements. [collections.md](collections.md) has their limits and costs.
- All the keys of a command must be in one slot. Give them the same `{hash tag}`.
- A write is acknowledged once three servers have it, and every read is linearizable.
- A full server refuses writes. It never evicts.

## Versions

Every write to a key, by any command, gives it a higher version than it ever had, from 1 to 2^53.
`IFVERSION n` writes only if the key still has version `n`; it never holds for an absent key.

`ONCE client seq@born` names a request. `client` and `seq` are unsigned 64-bit integers, with `seq` rising for each `client`.
`born` is the Unix time in milliseconds at the first attempt, and is the same in every repeat. A repeat
within 60 s returns the first outcome and changes nothing, across moves and crashes. Of the errors, only `CONFLICT` and a script's that came with a write are outcomes.

A request with other commands or keys than the one that first had the name gets `ERR`, and is not run; its other arguments are not compared. That takes a second record, of 50 bytes.
The 10^16 values of `seq` from 18400000000000000000 on are not checked: they are reserved for the proxy, the C++ client and the tools, whose ids are random and secret.

A later repeat gets either that outcome or `UNCERTAIN`, and never runs again, however late it is. A request with no outcome also gets `UNCERTAIN` if `born` is over
about 70 s behind the servers' `TIME`, and `ERR` if it is over 60 s ahead. Both errors end with a time that a *new* request may have.
Without `@born`, a repeat that arrives over 60 s after the first attempt may run again.

`SINCE v` may follow. It spares a server that is still filling the search for an earlier outcome.
`v` must be what `GIMBAL MAP` gave as `reached` for the key's slot *before the first attempt*, and
the same in every repeat; with a later one, a repeat may be applied again.

The command `ONCE` does the same for any other write, as in `ONCE 7 1@1800000000000 0 INCR visits`, and with `TRANSACT` for a whole
transaction. The reply is stored for 75 s on three servers, and counts against their memory. An owner that has
been paused or has received the slot lately keeps it for longer, and none for less than 72 s.

## Errors

| error | meaning | was the write applied? |
|---|---|---|
| `CONFLICT <current version, or 0>` | `IFVERSION` or `NX` did not hold | no |
| `MOVED <slot> <host:port>` | ask there | no |
| `TRYAGAIN <ms> <why>` | ask again after that long | no |
| `ERR`, `WRONGTYPE`, `CROSSSLOT`, `OOM`, `NOAUTH` | refused | no |
| `READONLY` | this cluster is [a standby](standby.md); write to the one that it follows | no |
| `CLUSTERDOWN` | more than two copies were lost; one must return, or an operator act | no |
| `APPLIED <error>` | a script wrote, and then returned that error | yes |
| `UNCERTAIN`, or a broken connection | repeat it with the same `ONCE` | perhaps |
)";

std::string Usage(const Command& command) {
  return absl::StrReplaceAll(absl::AsciiStrToUpper(std::string(command.name)), {{"|", " "}}) +
         absl::StrReplaceAll(std::string(command.syntax), {{"|", "\\|"}});
}

void PrintGroup(const CommandGroup& group) {
  fmt::print("\n## {}\n\n| command | does | differs from Redis |\n|---|---|---|\n", group.title);
  for (const Command& command : group.commands) {
    if (command.on_slot == nullptr && command.on_node == nullptr) continue;
    fmt::print("| `{}` | {} | {} |\n", Usage(command), command.summary, command.difference);
  }
}

void PrintMissing() {
  fmt::print(
      "\n## Unsupported\n\nThese answer `ERR unknown command`, and say what is missing.\n\n");
  for (const MissingFeature& feature : MissingFeatures()) {
    fmt::print("- No {}: {}.\n", feature.name, feature.commands);
  }
}

}  // namespace
}  // namespace gimbal

int main() {
  fmt::print("{}", gimbal::kIntroduction);
  for (const gimbal::CommandGroup& group : gimbal::CommandTable()) gimbal::PrintGroup(group);
  gimbal::PrintMissing();
}
