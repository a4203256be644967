# Each kind of command, beside Valkey

The goal was 0.8 of the rate of Valkey 9.1 with `WAIT 2` for every command, and twice it for a large hash's `HSET`. **It is missed.**

`./dev bench commands` times 32 cases, with 50 clients and one thread of each system. A large collection has 100,000 elements. These are medians of three runs of about half a second each, on a quiet
machine; single runs differ by up to a half. The cases that are left out had at least 0.8 directly, at both depths.

| Gimbal's rate over Valkey's | directly | by the proxy | pipelines of 16, directly | and by the proxy |
|---|---|---|---|---|
| `GET` | 1.06 | 0.96 | 0.87 | 1.08 |
| `SET` | 1.56 | 1.48 | 1.42 | 0.44 |
| small: `SREM` and `SADD` | 1.27 | 1.01 | 0.75 | 0.26 |
| small: `RPUSH` and `LPOP` | 1.34 | 1.16 | 0.59 | 0.21 |
| `EVAL_RO` | 0.89 | 0.97 | 0.54 | 0.26 |
| `EVAL` | 1.29 | 1.13 | 0.67 | 0.33 |
| large: `HGET` | 0.96 | 1.11 | 0.60 | 1.19 |
| large: `HGET` of expiring fields | 0.99 | 1.02 | 0.62 | 1.38 |
| large: `SISMEMBER` | 0.97 | 1.01 | 0.50 | 1.00 |
| large: `ZRANK` | 1.14 | 1.19 | 0.39 | 1.33 |
| large: `PFCOUNT` | 0.58 | 1.12 | 0.10 | 1.29 |
| large: `HSET` | 1.35 | 1.29 | 0.58 | 0.28 |
| large: `HSETEX` | 0.76 | 0.95 | 0.57 | 0.27 |
| large: `SREM` and `SADD` | 0.90 | 0.76 | 0.34 | 0.18 |
| large: `ZADD` | 0.87 | 1.05 | 0.26 | 0.21 |
| large: `RPUSH` and `LPOP` | 0.77 | 0.81 | 0.20 | 0.13 |
| large: `BITFIELD` | 1.20 | 1.33 | 0.52 | 0.28 |
| large: `PFADD` | 1.05 | 1.07 | 0.47 | 0.11 |

Without pipelines the kernel's work hides most differences. With them, a page lookup for each level of a tree shows, and so does shipping whole pages.
Each pipeline here is for one key. That is the proxy's worst case for writes, which [it sends singly](bugs/bug-the-proxy-sends-one-keys-writes-singly.md), and its best for reads, since equal ones share an answer.

## The worst gap

Valkey keeps a sketch's count in the string. `PFCOUNT` unpacked 16,384 registers and then counted them. It now counts the runs of a sparse sketch, and the packed registers of a dense one.

| `PFCOUNT`, directly: before, after | singly | in pipelines |
|---|---|---|
| 16 elements | 0.76, 1.04 | 0.13, 0.93 |
| 100,000 | 0.20, 0.58 | 0.02, 0.10 |

Keeping the count would close the rest. But either a read would have to be replicated, or each `PFADD` would have to read all 12 KB, and an exchange adds far more often than it counts.
