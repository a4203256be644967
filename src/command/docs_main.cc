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

Gimbal speaks Redis's protocols: RESP2, RESP3 and inline. Commands reply as in Redis 7.0, error texts included, except where this page says otherwise; a test compares the two.
The tables, which begin with [strings](#strings), describe a server's own port. [A gateway](clients.md#the-gateway) differs in a few commands. The last section lists what is [unsupported](#unsupported).

## Limits

| what | limit |
|---|---|
| a key, or the name of a field or member | 64 KiB |
| a string or a bitmap | 1 MiB |
| a field's name and value together | 64 bytes less than 1 MiB |
| the elements of a hash, list, set or sorted set | 10,000,000 |
| a request | 8 MiB, in 65,536 arguments |
| a reply | 16 MiB, or 8 on a server that is nearly full |
| the work of a request | 30 ms |

A request whose work is estimated at more gets an error and changes nothing. That allows an `MSET` or `MGET` of as many short keys as fit in a request, but not a `DEL` of more than about 55,000.

All the keys of a command must be in one slot, so give them the same `{hash tag}`. A full server refuses writes with `OOM`, and never evicts.

## Versions

Every write to a key, by any command, gives it a higher *version* than it ever had, from 1 to 2^53. `GETV` returns it.
`SETV` and `DELV` with `IFVERSION n` write only if the key still has version `n`, which never holds for an absent key.

`ONCE` makes a write safe to send again. Put it before any write, or before `TRANSACT` for a whole transaction. `SETV` and `DELV` also take it as an option. Both of these requests get the answer 1:

```sh
born=$(date +%s%3N)
redis-cli -p 7430 once 7 1@$born 0 incr clicks
redis-cli -p 7430 once 7 1@$born 0 incr clicks
```

In `ONCE client seq@born since`, the first two arguments are the request's *name*, and every repeat must have all three the same:

| argument | what to give |
|---|---|
| `client` | An unsigned 64-bit integer. Draw it at random, since all users share the names. |
| `seq` | An integer that rises with each request of that `client`. Keep it below 18400000000000000000, where a reserved range begins. |
| `born` | The Unix time in milliseconds at the first attempt. You may leave `@born` out, but a repeat that arrives after 60 s may then run again. |
| `since` | 0, or what `GIMBAL MAP` gave as `reached` for the key's slot *before the first attempt*. That spares a server which is still copying the search for an earlier outcome. With a later value, a repeat may be applied again. |

- A repeat within 60 s gets the first outcome and changes nothing, across moves and crashes. Of the errors, only `CONFLICT` and a script's that came with a write count as outcomes.
- A later repeat with `@born` gets either that outcome or `UNCERTAIN`, and never runs again.
- A new request gets `UNCERTAIN` if `born` is over about 70 s behind the servers' `TIME`, and `ERR` if it is over 60 s ahead. Both errors end with a time that a new request may have.
- A request with other commands or keys than the first one with its name gets `ERR`, and is not run. Its other arguments are not compared.
- The reply and 50 bytes more are kept on three servers for about 75 s, and at least 72, and count against their memory.

## Errors

| error | meaning | was the write applied? |
|---|---|---|
| `CONFLICT <current version, or 0>` | `IFVERSION` or `NX` did not hold | no |
| `MOVED <slot> <host:port>` | ask there | no |
| `TRYAGAIN <ms> <why>` | ask again after that long | no |
| `ERR`, `WRONGTYPE`, `CROSSSLOT`, `OOM`, `NOAUTH` | refused | no |
| `READONLY` | this cluster is [a standby](data.md#a-standby-region); write to the one that it follows | no |
| `CLUSTERDOWN` | more than two copies were lost; one must return, or an operator act | no |
| `APPLIED <error>` | a script wrote, and then returned that error | yes |
| `UNCERTAIN`, or a broken connection | repeat it with the same `ONCE` | perhaps |

## Collections

Hashes, sets, sorted sets and lists are *collections*. Reading or changing one element costs only the logarithm of the collection's size. A collection lives in one slot, so it must fit in one server,
and other requests wait behind a command that reads all of a large one. For short elements, the 30 ms of a request mean this:

- Deleting, overwriting or renaming the key, the expiry of the key or of its fields, counts, ranks and short ranges work at any size.
- One command can read, copy or store 100,000 elements, or remove any range from a sorted set of that size. ([Copies of over 80,000](known-issues.md#the-rest) can still be refused.) Read larger collections with `HSCAN`, `SSCAN`, `ZSCAN` or ranges.
- One command can add 5,000 elements to a large collection. A transaction or a script can make about 2,000 separate changes to large collections.

They differ from Redis's in these ways:

- A hash keeps its fields in the order in which they were added only while it has 2 KiB or less.
- A field is absent from the moment that it expires, for `HLEN` and `EXISTS` too. Its expiry gives the key a new version.
- The memory of a large collection is freed a few seconds after its key is deleted.
- A full server allows commands that only remove elements or give fields an expiry, with two [known issues](known-issues.md#memory).
- A scan gives every element that was there throughout. It can give some twice, if eight or more names have the same hash.
- A restore or an import shows a collection only once all of it has arrived, so replacing one needs room for both.

HyperLogLogs have Redis's encoding, so `GET` and `SET` carry one between the two systems.

## Lua scripts

Gimbal runs Lua 5.1 scripts as Redis 7.0 does. This one counts visits in a window of a minute:

```sh
redis-cli -p 7430 eval "local n = redis.call('incr', KEYS[1])
                        if n == 1 then redis.call('expire', KEYS[1], 60) end return n" 1 visits:42
```

A script is atomic and linearizable, like any command, and `ONCE` before it makes it safe to send again. Backups receive what it wrote, and not the script, so it may use `TIME` and `math.random`.
Its user needs [the right `+@scripting`](installing.md#users). These libraries are tested unchanged: redis-py's `Lock`, `limits`, Redlock, redis-semaphore, rate-limiter-flexible and rate-limit-redis.

Scripts differ from Redis's in these ways:

- **A script that raises an error changes nothing.** One that *returns* an error, as with `redis.error_reply`, keeps its writes, as in Redis.
- **All its keys must be in the slot of `KEYS`.** A script that names no key can use none, and cannot be in a transaction.
- **It may run for 30 ms.** It then gets `ERR the request would take too long`, which `pcall` cannot catch. There is no `BUSY` state.
- **It may be run more than once**, for example when it reads a key that a move has not brought yet. Only the last run has any effect. In a move its `TIME` can be up to 1.5 s old.
- Its source may have 64 KiB. It may use 16 MiB of memory, with at most 3 MiB in one string or table. It may write 8 MiB, and return tables that nest 12 deep.
- **Give its errors codes of your own.** The server puts `APPLIED` before a code that means "not applied", such as `ERR`, if the script has written. It puts `ERR` or `APPLIED` before one that libraries act on,
  such as `TRYAGAIN` or any that begins with `MOVED`, `ASK`, `READONLY` or `MASTERDOWN`. Keep `NOSCRIPT` out of an error altogether, or ioredis may run the script again.
- There is no debugger, `coroutine`, `loadstring` or bytecode, and the globals are read-only. Of the flags after `#!lua`, only `no-writes` has an effect.

| table | has |
|---|---|
| `redis`, also called `server` | `call` and `pcall`, for `TIME`, `PING` and every command on keys that a transaction can hold; `error_reply`, `status_reply`, `sha1hex`, `setresp` and `replicate_commands`; `set_repl`, only with `REPL_ALL`; `log`, which writes nothing |
| `struct` | `pack`, `unpack` and `size` |
| `os` | `clock` |
| `cjson` | `encode`, `decode` and `null`, with the default settings |
| `cmsgpack` | `pack` and `unpack` |
| `bit`, `math`, `string`, `table` | their usual functions, without `string.dump` |
| globals | `assert`, `error`, `getmetatable`, `ipairs`, `next`, `pairs`, `pcall`, `rawequal`, `rawget`, `rawset`, `select`, `setmetatable`, `tonumber`, `tostring`, `type`, `unpack`, `xpcall` |

As in Redis, scripts do not move with the data. So after a move or a failover `EVALSHA` may get `NOSCRIPT`, and libraries then send the script again. A server keeps 1 MiB of scripts from `SCRIPT LOAD` and 1 MiB from `EVAL`.
A gateway keeps the scripts itself, so moves cause no `NOSCRIPT` there. It gives a script's result in RESP2's types, so a map comes as a flat array. With the C++ client, send `EVAL`.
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
