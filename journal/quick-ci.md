# Quick CI that can fail

## The problem

`./dev test` took 31 to 47 minutes on 32 cores, and printed no times. It was also lax in four ways. The number of seeds followed
the number of cores. The 38 scripts of known issues were green whether they passed, failed, crashed or hung. Seven of the eight
scripts of mended bugs never ran. And one fault test turned a miss of its limit into an expected failure.

The machine was shared throughout, with a load of 30 to 100, so the figures are CPU-seconds. They swing by a quarter between runs.

## What each change gains by itself

| change | before | after |
|---|---|---|
| Compile each folder as one unit; `src/tablet`, 25 files | 150 | 46 |
| Link with mold; the program, twice each | 1.4, 1.1 | 0.6, 0.6 |
| Name the story of each planted bug; about 140 bugs | 4,800 for the search | under 160 to check (13 s on 12 jobs) |

One pool, building at once, the overlap and CPUs for each fault test change only the time on the clock, which a crowded machine cannot
show. They were not measured alone, and nor was what batches do to the speed of the program. In CPU-seconds the ASan build is about
2,000, the TSan one 700, the planted one 500, the campaign 6,700 (scaled from a run of fewer seeds) and clang-tidy 3,800 (from four files).

## Batches

CMake's own unity builds were the first idea, and were not built. They cut a target's files into runs of a fixed length, so adding a
file moves others between batches, and names clash far from the change. They include by absolute path, so ccache shares nothing
between checkouts. And they leave no compile command for a single file, which clang-tidy needs. So `cmake/Layers.cmake` writes the
batches itself, one for each folder, and a target that is never built supplies the commands. A folder of over 16 files is cut in
three by first letter, which keeps an edit's rebuild short and is stable too.

Twelve batches did not compile. Most had a constant of the same name in two files. The subcommands all have `Flags`, `Run` and
`Define`, so each got a namespace. Two files must stay apart because a test replaces their symbols when it links, which only works
for a whole object file. The price is the rule that private names differ within a folder.

## The simulator

Each swarm was a ctest that took every core, so even those of 12 seeds ran alone, and every one had a tail. Now there is one pool,
with the slow cases first. Marks still count only from the stories, the aimed crashes and the plain swarm; otherwise one pool would
have let a lucky seed of any swarm stand in for a story.

Linking the simulator with jemalloc looked promising, since a fifth of a short run's time was in the kernel. It gained nothing:
41 and 31 CPU-seconds without it, and 27 and 35 with it, for the same 64 runs. It was left out.

A planted bug could have fallen back to the search when its story no longer catches it. That is never red for bookkeeping, but then
nobody learns that a story has lost its point, and the list rots back into the search. The list names a story and not a seed, so
that a change of the protocol seldom touches it.

## Known issues

A strict expected failure must show its bug on every machine, and about half of the scripts do not: they need a writer that
outruns something, or a crowded machine. Making them strict in CI would have made CI a lottery. They are strict but `exhaustive`.
Six cases did not show their bug when they were ported, on a machine with a load of 50. Of those, only the one on `HMGET` was also
tried as its old script, which passed too. They are now plain `exhaustive` tests, marked `seldom_shows`.

The port found a wrong guess of its own at once. The test of a second shutdown read the wrong stream and passed, which the old
scripts' rule would have called green.

## Overlap

The first schedule ran all the builds, linters and simulations, and then the real processes. Estimates of the stages added up to 9 minutes and
10 more. Yet a test of real processes uses only 0.6 of a core, so giving those tests their own half of the machine would gain
nothing: the cores that they reserve are what costs. Now the linters and the simulator run in the idle scheduling class, beneath
the tests, and any test that wakes takes the core at once. The fault tests still have the machine to themselves.

## What was not done

clang-tidy on batches took 17 CPU-seconds for the 11 admin commands, against 16 for one of them alone. But each file must still be
compiled alone, to show that its includes are complete, and that is 45% of its cost. The gain would be about 30 s of the clock.

## Tests by real clocks wait again

Running the simulator at idle priority beside the process tests saved about five minutes, but each of several full runs then failed in one to three tests, at a load of 45 to 79.
Where Linux groups processes by session, idle priority holds only within one. So those tests again wait until the cores are free, as they did at 60206d1.
