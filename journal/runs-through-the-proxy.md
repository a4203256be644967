# Runs through the proxy

**Problem.** A connection's commands on a key take effect in order, but the library may repeat any request, and so gives those in flight no order. The proxy therefore sent a key's next write only when the last had ended.
Pipelines for one key ran at [0.11 to 0.44 of Valkey's rate](commands-beside-valkey.md), and after a failover [their last writes timed out](bugs/bug-the-proxy-sends-one-keys-writes-singly.md).

| option | |
|---|---|
| Each write names the one that it follows, and the owner looks that one's outcome up | Not built. An error leaves no outcome, so the chain would break there. It needs new servers, and each write still stores an outcome and ships its pages. |
| Send them on an ordered connection | Not built. After a lost connection a later write may have run where an earlier one was refused. |
| **Send those that wait as one transaction** | One name covers them, so a repeat keeps their order and applies them once. They share a log entry and an outcome. No server changes. |

A run differs from its requests in three ways, and each has a rule.

- **Its writes share a version.** Nobody can see the values between them, unless a command of the run shows a version. So `SETV`, `DELV` and scripts that may write stay out.
  [The change feed](../docs/changes.md) shows a run as it does any transaction, with only the last value of each key.
- **It is refused whole**: for lack of memory, or for passing a limit on work or size. Nothing was applied then, so its requests go again one by one, and each gets its own answer.
- **It has one deadline.** So a request joins only if its own is within a 64th of the timeout of the first one's.

Reads form runs of their own, since a server keeps a write's reply for 75 s. Nothing waits for a run to form.

## What it gains

Pipelines of 16 through the proxy, over Valkey's rate with `WAIT 2`. The second row has single runs on a shared machine; the first is from a quiet one.

| | `SET` | small `SREM` and `SADD` | `EVAL_RO` | `EVAL` | large: `HSET` | `SREM` and `SADD` | `ZADD` | `RPUSH` and `LPOP` | `PFADD` |
|---|---|---|---|---|---|---|---|---|---|
| before | 0.44 | 0.26 | 0.26 | 0.33 | 0.28 | 0.18 | 0.21 | 0.13 | 0.11 |
| with runs | 2.09 | 1.30 | 1.11 | **0.19** | 0.92; once **0.75** | **0.51** | **0.41** | **0.53** | **0.28** |

`EVAL` still goes singly. Most large collections are now quicker through the proxy than directly, so the server binds them. `PFADD` is not, which we did not trace.

## Removed

The design is commit 02412b59. The simulator's proxy swarms then showed wrong answers in 14 of 1,100 seeds (`versions_rise` and `in_order`; `swarm-proxies` 155 is one):
the writes of a run share one version, where each had its own. The change feed also showed only the last value of a run. A gain in speed does not pay for either.
