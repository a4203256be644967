/* The change of membership for one slot holding one key: seal, choose a log, install, wait.
 *
 * Any enabled step may happen at any time, or never. That covers crashes, pauses, and messages that
 * are lost, repeated or late: a request stays deliverable for ever once it could have been sent,
 * and a late reply is the same as a sender that acts late on it. Every proposal exists from the
 * start, since the coordinator may overtake one whenever it likes.
 *
 * Each epoch's owner orders one write, named by the epoch; a set of writes or of servers is a bit
 * mask. Promises are followed for one reader in one epoch, chosen at the start. One runs out at any
 * moment, for its giver no sooner than for its holder, as it also does when the holder is proven
 * dead. Filling is left out: a commit point stands for the writes before it.
 *
 * -DFIRST=WAY -DTHEN=WAY checks a move that takes one way and then another, or is cancelled. A move's
 * last step has the members of OWNERSHIP_FIRST.
 *
 * -DLOSS checks a recovery. The coordinator may freeze and survey a backup of epoch 1, and
 * records a cut with or without that epoch's write. Epoch 2 goes on from the cut, and epoch 3 is a
 * move or a failover. The other members of epoch 1 may go on, and come back at any time; nothing is
 * promised of what they do. It stands for `gimbal recover` too: a disk is a member that is sealed.
 *
 * -DBUG=... switches one rule off; check.sh demands that each is caught.
 */

#ifndef EPOCHS
#define EPOCHS 3
#endif
#define SERVERS 6

#define INSTALL_PAST_FENCE 1
#define APPEND_PAST_FENCE 2
#define PROMISE_PAST_FENCE 3
#define SKIP_PROPOSALS 4
#define LATER_INSTALL_MEANS_NEVER 5
#define CHOOSE_TWICE 6
#define APPLY_INHERITED_EARLY 7
#define READ_PAST_INHERITED 8
#define NO_WAIT 9
#define WAIT_NOT_PASSED_ON 10
#define COMMIT_WITHOUT_ALL 11
#define LOSS_COVERS_LATER_EPOCHS 12
#define VOID_COPY_CARRIES_ON 13
#define SERVES_BEFORE_THE_CUT 14
#ifndef BUG
#define BUG 0
#endif

#ifdef LOSS
#define IS_LOST(e) (e == 1)
#else
#define IS_LOST(e) false
#endif

#define BIT(i) (1 << (i))
#define HAS(set, i) (((set) >> (i)) & 1)
#define SERVES(n, e) (installed[n] == e && fence[n] == e)

/* The map. */
byte members[EPOCHS + 1];
byte owner[EPOCHS + 1];
byte cut;                /* What the survey has found, until it `is_cut`. */
bit is_cut;

/* Each server. */
byte fence[SERVERS];     /* It serves no epoch before this one. */
byte installed[SERVERS];
byte applied[SERVERS];
byte pending[SERVERS];
byte waits[SERVERS];     /* Givers whose promises its epoch must outwait. */

/* Each epoch's owner. Of the replies to its seals it keeps the one that it will choose, and what
 * the others prove. */
typedef Tail { byte from; byte epoch; byte commit; byte entries; byte givers }
Tail tail[EPOCHS + 1];
byte never_served[EPOCHS + 1];
byte reader_sealed;      /* By epoch. */
byte chosen, started, ordered, done; /* By epoch. */
byte acks[EPOCHS + 1];   /* For the install, and then for the write. */

byte reader, reader_epoch;
byte promises;           /* Givers whose promise to the reader has not run out. */

byte committed;          /* What clients may have been told or shown. */

hidden byte k, found;

#define Apply(n, writes) \
  applied[n] = applied[n] | (writes); pending[n] = pending[n] & ~applied[n]

inline Install(n, e) {
  /* A copy that has gone past the cut is void; any other is carried on. */
  applied[n] =
    (IS_LOST(installed[n]) && (applied[n] & ~cut) && BUG != VOID_COPY_CARRIES_ON -> 0 : applied[n]);
  /* Nothing that it has applied is missing from the chosen log. */
  assert((applied[n] & ~(tail[e].commit | tail[e].entries)) == 0);
  installed[n] = e;
  fence[n] = e;
  pending[n] = tail[e].entries;
  waits[n] = tail[e].givers;
  Apply(n, tail[e].commit | (BUG == APPLY_INHERITED_EARLY -> tail[e].entries : 0));
  acks[e] = acks[e] | BIT(n)
}

inline Seal(n, e) {
  for (k : 2 .. e - 1) {
    if
    :: HAS(members[k], n) &&
       (installed[n] < k || BUG == LATER_INSTALL_MEANS_NEVER && installed[n] > k) ->
       never_served[e] = never_served[e] | BIT(k)
    :: else
    fi
  }
  if :: n == reader -> reader_sealed = reader_sealed | BIT(e) :: else fi;
  fence[n] = e
}

inline KeepReply(n, e) {
  tail[e].from = n;
  tail[e].epoch = installed[n];
  tail[e].commit = applied[n];
  tail[e].entries = pending[n];
  tail[e].givers = (BUG == WAIT_NOT_PASSED_ON -> 0 : waits[n]) |
                   (installed[n] == reader_epoch -> promises & BIT(n) : 0)
}

inline Forget(e) {
  tail[e].from = 0; tail[e].epoch = 0; tail[e].commit = 0; tail[e].entries = 0; tail[e].givers = 0
}

/* Walks the history, newest first, to the epoch that the kept reply speaks for. */
inline Choose(e) {
  k = e - 1;
  do
  :: k > 1 && (HAS(never_served[e], k) || BUG == SKIP_PROPOSALS) -> k--
  :: else -> break
  od;
  found = HAS(members[k], tail[e].from) && tail[e].epoch >= k;
  if
  :: found ->
     chosen = chosen | BIT(e);
     if :: HAS(reader_sealed, e) -> tail[e].givers = 0 :: else fi;
     never_served[e] = 0;
     reader_sealed = reader_sealed & ~BIT(e);
     tail[e].from = 0;
     tail[e].epoch = 0;
     Install(owner[e], e)
  :: else
  fi
}

/* Starts from the cut, if no epoch since then can have served. */
#define IS_AT_CUT(e) \
  (IS_LOST(1) && (is_cut || BUG == SERVES_BEFORE_THE_CUT) && \
   (e == 2 || HAS(never_served[e], 2) || BUG == LOSS_COVERS_LATER_EPOCHS))
inline GoOnFromTheCut(e) {
  Forget(e);
  tail[e].commit = cut;
  chosen = chosen | BIT(e);
  never_served[e] = 0;
  reader_sealed = reader_sealed & ~BIT(e);
  Install(owner[e], e)
}

/* No committed write is lost. An owner that was overtaken unawares may still commit, but only what
 * its successor has. */
inline Commit(n) {
  Apply(n, pending[n]);
  assert(IS_LOST(e) ||
         (started >> (e + 1) -> applied[n] & ~committed : committed & ~applied[n]) == 0);
  /* Of what was before a loss, every later epoch has the cut, and no more. */
  assert(!IS_LOST(1) || IS_LOST(e) || (applied[n] & BIT(1)) == cut);
  committed = committed | (IS_LOST(e) -> 0 : applied[n])
}

#define EARLIER(e) (members[1] | (e > 2 -> members[2] : 0) | (e > 3 -> members[3] : 0))
#define CHOOSING(e) (!HAS(chosen, e) || BUG == CHOOSE_TWICE && !HAS(started, e))
#define ALL_ACKED(e) (acks[e] == members[e])

/* What server n does about epoch e. */
proctype Server(byte n; byte e) {
end:
  do
  :: d_step { e > 1 && HAS(EARLIER(e), n) && fence[n] < e -> fence[n] = e } /* The reply is lost. */
  :: d_step { CHOOSING(e) && HAS(EARLIER(e), n) && fence[n] <= e && installed[n] < e ->
       Seal(n, e) }
  :: d_step { CHOOSING(e) && HAS(EARLIER(e), n) && fence[n] <= e && installed[n] < e &&
              installed[n] > 0 && !IS_LOST(installed[n]) &&
              (tail[e].epoch == 0 || BUG == CHOOSE_TWICE) ->
       Seal(n, e); KeepReply(n, e);
       /* After the last proposal no reply can go out of date, so none needs keeping. */
       if :: e == EPOCHS -> Choose(e); if :: !found -> Forget(e) :: else fi :: else fi; skip }
  :: d_step { HAS(chosen, e) && HAS(members[e], n) && installed[n] < e && n != owner[e] &&
              (fence[n] <= e || BUG == INSTALL_PAST_FENCE) && tail[e].epoch == 0 ->
       Install(n, e) }
  :: d_step { HAS(ordered, e) && installed[n] == e && !HAS(acks[e], n) &&
              (fence[n] == e || BUG == APPEND_PAST_FENCE) ->
       Apply(n, pending[n]); pending[n] = BIT(e); acks[e] = acks[e] | BIT(n) }
  :: d_step { SERVES(n, e) && pending[n] != 0 &&
              (HAS(pending[n], e) -> HAS(done, e) : HAS(started, e)) ->
       Apply(n, pending[n]) }
  :: d_step { e == reader_epoch && n != reader && installed[n] == e && fence[reader] <= e &&
              (fence[n] == e || BUG == PROMISE_PAST_FENCE) ->
       promises = promises | BIT(n) }
  :: d_step { e == reader_epoch && HAS(promises, n) -> promises = promises & ~BIT(n) }
  :: d_step { e == reader_epoch && n == reader && SERVES(n, e) &&
              (promises | BIT(n)) == members[e] &&
              (pending[n] == 0 ||
               n == owner[e] && (pending[n] == BIT(e) || BUG == READ_PAST_INHERITED)) ->
       assert(applied[n] == committed) } /* A read is neither stale nor early. */
  od
}

proctype Owner(byte e) {
end:
  do
  :: d_step { CHOOSING(e) && tail[e].epoch != 0 && fence[owner[e]] <= e -> Choose(e) }
  :: d_step { CHOOSING(e) && IS_AT_CUT(e) && fence[owner[e]] <= e -> GoOnFromTheCut(e) }
  :: d_step { SERVES(owner[e], e) && !HAS(started, e) && ALL_ACKED(e) &&
              ((waits[owner[e]] & promises) == 0 || BUG == NO_WAIT) ->
       Commit(owner[e]); started = started | BIT(e); Forget(e) }
  :: d_step { SERVES(owner[e], e) && HAS(started, e) && !HAS(ordered, e) ->
       ordered = ordered | BIT(e); pending[owner[e]] = BIT(e); acks[e] = BIT(owner[e]) }
  :: d_step { SERVES(owner[e], e) && HAS(ordered, e) && !HAS(done, e) &&
              (ALL_ACKED(e) || BUG == COMMIT_WITHOUT_ALL && acks[e] != BIT(owner[e])) ->
       Commit(owner[e]); done = done | BIT(e) }
  od
}

#ifdef LOSS
#define Freeze(n) fence[n] = (fence[n] < 2 -> 2 : fence[n])
/* A pending entry may count for the cut, or not. */
proctype Survey(byte n) {
end:
  do
  :: d_step { !is_cut && installed[n] == 1 -> Freeze(n); cut = cut | applied[n] }
  :: d_step { !is_cut && installed[n] == 1 -> Freeze(n); cut = cut | applied[n] | pending[n] }
  :: d_step { !is_cut -> is_cut = 1; committed = committed | cut }
  od
}
#endif

inline Propose(e, first, second, third) {
  owner[e] = first;
  members[e] = BIT(first) | BIT(second) | BIT(third)
}

/* The epochs of a move from server 0 to server 3, whose backups are 1 and 2. */
#define OWNERSHIP_FIRST(e) Propose(e, 3, 1, 2)
#define THROUGH_BACKUPS(e) Propose(e, 1, 2, 3)
#define COPY_FIRST(e) Propose(e, 0, 1, 2); members[e] = members[e] | BIT(3)
/* The source is back in the log, and a backup owns until it has caught up. */
#define SOURCE_RETURNS(e) Propose(e, 1, 2, 3); members[e] = members[e] | BIT(0)
#define CANCELLING(e) Propose(e, 1, 2, 0)
#define CANCELLED(e) Propose(e, 0, 1, 2)

init {
  byte n, e;
  atomic {
    Propose(1, 0, 1, 2);
#if defined(FIRST) && defined(THEN)
    FIRST(2);
    THEN(3);
#elif defined(LOSS)
    Propose(2, 3, 4, 5);
    if
#ifdef WIDE
    :: Propose(3, 3, 4, 0) /* A backup failed. */
    :: Propose(3, 0, 4, 5) /* A move to a server that has returned. */
    :: Propose(3, 3, 4, 5); members[3] = members[3] | BIT(0) /* The same, copying first. */
#endif
    :: Propose(3, 0, 1, 2) /* A move with new backups, to the servers that have returned. */
    :: Propose(3, 4, 5, 0) /* The owner failed. */
    fi;
#elif EPOCHS > 3
    Propose(2, 3, 1, 2);
    Propose(3, 3, 1, 0);
    Propose(4, 2, 1, 0);
#else
    if
    :: Propose(2, 3, 1, 2) /* A move. */
#ifdef WIDE
    :: Propose(2, 3, 4, 5) /* A move with new backups. */
    :: Propose(2, 1, 2, 3) /* The owner failed. */
    :: Propose(2, 0, 1, 3) /* A backup failed. */
#endif
    fi;
    if
    :: Propose(3, 1, 2, 4) /* Its target failed. */
#ifdef WIDE
    :: Propose(3, 0, 1, 2)
    :: Propose(3, 3, 2, 4)
#endif
    fi;
#endif
#ifdef NO_READS
    reader = SERVERS;
#elif defined(LOSS)
    reader_epoch = 2;
    reader = 3;
#else
    select(reader_epoch : 1 .. 2);
    if
    :: reader = owner[reader_epoch]
    :: HAS(members[reader_epoch], 2) -> reader = 2
    fi;
#endif

    chosen = BIT(1);
    started = BIT(1);
    for (n : 0 .. 2) { installed[n] = 1; fence[n] = 1 }
#ifdef LOSS
    run Survey(1);
#endif
    for (e : 1 .. EPOCHS) {
      run Owner(e);
      for (n : 0 .. SERVERS - 1) {
        if :: HAS(members[e] | EARLIER(e), n) -> run Server(n, e) :: else fi
      }
    }
  }
}
