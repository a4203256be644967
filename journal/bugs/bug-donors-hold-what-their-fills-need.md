# Donors hold the memory that their own fills wait for

- Row: H8
- State: partly fixed
- Found by: the outside review of 3e19b13
- Cost: a server that is 97% full may give up its last room for writes to a copy that releases a donor.

Seed 3003806 of `swarm-sigterm-memory` at 3e19b13 did not heal, with no fault left. By the review's account, servers kept copies as donors of tablets that could not settle, and so had no room for their own fills.

It suggested releasing one donor for each complete member. That was not built: the map does not say which donors are complete, nor how many have been released already, and releasing the wrong one would leave old writes on fewer than three servers.

Seeds 323 and 554 of `swarm-memory` showed it again, when that swarm demanded healing from any cluster whose data was within the limit for writes. In the first, clients filled the cluster during moves that had been sent on.
The donors had the older writes and the members the newer, and none had the room for both. To free either would leave acknowledged writes on fewer than three servers, so we kept them.

**What is mended.** A second look at seed 323 showed tablets that had two complete members and lacked a few kilobytes on the third, while two donors each kept a whole copy. Their filler had the room for them, but a nearly full server
began no copy unless all of its copies fitted. A server that is 97% full now finishes a copy by itself, if it is the last that its tablet lacks and a donor then gets its memory back. It does not while the repair
[cannot end](bug-a-repair-takes-the-room-to-serve.md). `a-full-server-finishes-the-copy-that-releases-a-donor` fails without it. Seed 323 then healed with no allowance for donors at all.

**Seed 554 of `swarm-memory`** later failed under the narrower exception below, and for a while ran as an expected failure. Five tablets waited for good, with the data within the limit for writes. It had two causes.

- A fill that had its reservation stopped 1,884 bytes short of its end. A reservation is granted by what the server has committed, but pulling stops by what it has taken, and the cleaner leaves some garbage alone.
  That tablet's donors were the fillers of the other four. Such a fill may now go on to 511/512 of the budget, if all of its rest fits there. `a-granted-copy-is-not-stopped-by-garbage` fails without that.
- One filler was 1.8% over its budget. No member was complete, so it had the size from a donor, whose copy lacks the later writes. It held more than that in such writes, and a tombstone, and so took itself for
  [a copy that ends smaller](bug-tombstones-outgrow-a-waiting-filler.md), which may overdraw. With a donor's size, the tombstones must now stand for half of it. `a-donors-size-justifies-no-overdraft` fails without that.

To see that the wait was gone, and not only the course changed, we ran the seed with the first fix alone. Its filler went over its budget as before, and then all five tablets settled. The run failed only on that budget, and passes with both fixes.
The judge and the seed are unchanged. Of 600 fresh seeds, one failed before the fixes, 7000342, where a granted fill had stopped 5 kB short. It passes too.

The swarm used to count all that donors hold against the cluster, and delete data if the sum was too much. It now counts only the donors of tablets that have two or more members still filling.

**What was left then.** Those tablets can still wait for good. `gimbal-sim --cases known/donors-give-up-the-memory-that-a-move-needs` shows it, with one large slot. With a tablet of many small slots the same story settled, piece by piece.
No donor can be released there. A fix would have to trade other tablets, piece by piece, for the parts of the slot that have been copied.

The cleaner may leave a 256th of the memory as garbage, and a fill gets only half of that back, since deletions need the rest. So a granted fill can still stop short, and then depends on the coordinator to find it another server.
`known/a-granted-copy-is-not-stopped-by-much-garbage` shows it, and is expected to fail.

**Three seeds of `swarm-collections-memory`** failed at 731c4f01 with "waited in vain for every tablet to settle". Only one was this bug.

- 1387 and 1972 were the judge's. It measured the fullness once, at 0.898 with a server missing and at 0.983 with none, and then waited for 30 s. The clients' collections grew meanwhile, to 1.002 and 0.996, so three copies no longer fitted.
  It now measures again while it waits, and deletes a hundredth of the ballast whenever the data is over the same limit. The deadline is unchanged.
- 1094 is this bug, and still fails. Three moves of one range, each sent on before it had ended, and a cancel left six donors of tablets whose members were all filling. The data was 0.899 of the memory, donors held 0.26, and every server was full. It had not healed 100 s later.
  Two servers that had been replaced as fillers each kept 0.7 MB of their 4 in unfinished copies. A throwaway change erased the pulled records of such copies. If it did so only while a member was complete, as a filler does with its own, the seed still failed.
  Without that condition it passed, by another course. We did not keep that: with no complete member, those records may be the last that `accept-loss` could find.

**Since then** both of those stories pass, and `swarm-crowded-moves` has found [three more causes](../charging-for-memory.md#donors-and-fillers-that-wait-for-each-other). About one of its seeds in 300 still fails. One case that must be left is a single slot whose old and new halves fit together nowhere, after its reservation was given up by a second move or a cancel.

## Reservations that came too late

With no allowance for donors, 5 of 800 fresh seeds of `swarm-crowded-moves` failed, from 9100000, as did 88040025. Seed 146 no longer did.
In 88040025 a second move took the range back to its old members while clients filled the cluster. The coordinator then passed it round all six full servers. We first tried to mend that, on those six seeds:

| change | seeds that then passed |
|---|---|
| with no complete member, seat no full donor again | none |
| split a stuck tablet without waiting 7 s | none |
| that, and split before any filler is replaced | one |
| all three | the same one |

None was kept. The cause lay earlier: [fillers heard their size 750 ms late](bug-fillers-asked-each-other-for-the-size.md). With that mended, both named seeds and 3,000 from 9100000 pass.

That swarm has therefore lost its allowance for donors. The swarms with faults keep theirs only [in runs that can meet this bug](../what-the-judges-excuse.md). All still delete data while three copies would pass the limit for writes.

**What is left** is the slot whose halves fit together nowhere after a cancel: `known/the-halves-of-a-slot-meet-in-a-full-cluster`.

**Since [thinning](bug-a-restarted-server-has-no-room-for-its-changes.md),** a full server takes the later half in place of the records that it overwrote: `story/full-servers-take-back-a-rewritten-slot`.
The known story, which only overwrote, then healed with 22 seeds of 24, and with 16 of 16 with disks. In the other two, two of the old members did not catch up; we did not find out why.
It now also writes new keys, for which thinning makes no room, and still fails.

At fbdf8a1d, one of 900 seeds of `swarm-crowded-moves` failed: 700262, which runs alike without thinning. Four moves of one range left seven donors on seven full servers, and the third seat then went back and forth between two of them.
