/* Reads while one member is silent: one key, two writes, three members and one handover.
 *
 * Member 0 owns the epoch. As in membership.pml, any enabled step may happen at any time or never.
 * Versions are numbers. One member, chosen at the start, is the reader; whatever any member has
 * applied counts as shown to a client.
 *
 * It checks that one other member's answer lets a read pass the entries that are still pending.
 * With -DPROMISES it has no queries, and checks instead that one overdue promise will do.
 * membership.pml has what happens when handovers overlap.
 */

#define WRITES 2
#define NEXT_EPOCHS_WRITE 3

#define TWO_OVERDUE_PROMISES 1
#define ONE_SEAL_ENDS_THE_GRACE 2
#define WAIT_FOR_ONE_GIVER 3
#define OWNER_PASSES_GUARDED 4
#define BACKUPS_AGREE_ON_UNGUARDED 5
#define ANSWERER_APPLIES 6
#define ANSWERER_FORGETS 7
#define ASKER_OMITS_ITS_NOTE 8
#define EARLIER_QUERY_WILL_DO 9
#define GUARD_ENDS_WITH_THE_EPOCH 10
#ifndef BUG
#define BUG 0
#endif

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))

byte last[3], commit[3];
byte everywhere[3];      /* It knows that every member has so much. */
byte guarded_after;
bit sealed[3];

/* Each member's query, and the answer that it will take. */
#define IDLE 0
#define ASKED 1
#define ANSWERED 2
byte query[3], its_last[3], its_everywhere[3];

/* Each giver's promise to the reader. */
#define OVER 0
#define OVERDUE 1
#define FRESH 2
byte promise[3];

byte reader, floor;      /* What had been shown when the read began. */
bit reading, asked_since, confirmed;
byte shown;

hidden byte both;

#define OTHER ((reader + 1) % 3)
#define THIRD ((reader + 2) % 3)
#define HOLDS_PROMISES \
  (promise[OTHER] != OVER && promise[THIRD] != OVER && \
   (promise[OTHER] == FRESH || promise[THIRD] == FRESH || BUG == TWO_OVERDUE_PROMISES))
#define NONE_IN_DOUBT(n) (commit[n] == last[n] || n == 0 && last[0] <= guarded_after)

inline Commit(n, version) {
  /* Whichever log is chosen will have it. */
  assert(version <= last[0] && version <= last[1] && version <= last[2]);
  commit[n] = MAX(commit[n], version);
  everywhere[n] = MAX(everywhere[n], commit[n]);
  shown = MAX(shown, commit[n])
}

inline EndQuery(n) { query[n] = IDLE; its_last[n] = 0; its_everywhere[n] = 0 }

/* Member n gets the query of m, and its answer arrives or not. */
inline Answer(n, m, arrives) {
  Commit(n, its_everywhere[m]);
  both = (n == 0 || m == 0 -> everywhere[n] : MAX(everywhere[n], MIN(last[n], its_last[m])));
  if
  :: both == everywhere[n] || guarded_after <= everywhere[n] || BUG == BACKUPS_AGREE_ON_UNGUARDED ->
     everywhere[n] = (BUG == ANSWERER_FORGETS -> everywhere[n] : both);
     if :: BUG == ANSWERER_APPLIES -> Commit(n, both) :: else fi;
     if :: arrives -> query[m] = ANSWERED; its_last[m] = 0; its_everywhere[m] = both :: else fi
  :: else
  fi;
  skip
}

inline EndRead() {
  assert(commit[reader] >= floor);
  reading = 0; asked_since = 0; confirmed = 0; floor = 0
}

proctype Member(byte n) {
end:
  do
  :: d_step { !sealed[n] && last[n] < (n == 0 -> WRITES : last[0]) -> last[n]++ }
  :: d_step { !sealed[n] && commit[n] < (n == 0 -> MIN(last[1], last[2]) : commit[0]) ->
       both = commit[n] + 1; Commit(n, both) }
#ifndef PROMISES
  /* An owner's query can bring about only what the step above does, so only a reader's counts. */
  :: d_step { !sealed[n] && (n != 0 || n == reader && reading) ->
       query[n] = ASKED; its_last[n] = last[n];
       its_everywhere[n] = (BUG == ASKER_OMITS_ITS_NOTE -> commit[n] : everywhere[n]);
       asked_since = asked_since || n == reader && reading }
  :: d_step { !sealed[n] && query[(n + 1) % 3] == ASKED -> Answer(n, (n + 1) % 3, true) }
  :: d_step { !sealed[n] && query[(n + 1) % 3] == ASKED -> Answer(n, (n + 1) % 3, false) }
  :: d_step { !sealed[n] && query[(n + 2) % 3] == ASKED -> Answer(n, (n + 2) % 3, true) }
  :: d_step { !sealed[n] && query[(n + 2) % 3] == ASKED -> Answer(n, (n + 2) % 3, false) }
  :: d_step { !sealed[n] && query[n] == ANSWERED ->
       Commit(n, its_everywhere[n]); EndQuery(n);
       confirmed = confirmed ||
                   n == reader && reading && (asked_since || BUG == EARLIER_QUERY_WILL_DO) }
  /* To the others, a sealed backup is only a silent one. */
  :: d_step { !sealed[n] && n == 0 && n == reader -> sealed[n] = 1; EndQuery(n) }
#else
  :: d_step { !sealed[n] && n != reader -> promise[n] = FRESH }
  :: d_step { promise[n] != OVER -> promise[n]-- }
  :: d_step { !sealed[n] -> sealed[n] = 1 }
  /* The next epoch starts from this member's log, and commits a write. */
  :: d_step { sealed[n] && shown != NEXT_EPOCHS_WRITE &&
              (sealed[reader] || promise[n] == OVER ||
               promise[n] == OVERDUE &&
               (sealed[3 - n - reader] -> promise[3 - n - reader] != FRESH || BUG == WAIT_FOR_ONE_GIVER
                                        : BUG == ONE_SEAL_ENDS_THE_GRACE)) ->
       shown = NEXT_EPOCHS_WRITE }
#endif
  od
}

proctype Reader() {
end:
  do
  :: d_step { !reading -> reading = 1; floor = shown }
  :: d_step { reading && !sealed[reader] && HOLDS_PROMISES &&
              (NONE_IN_DOUBT(reader) || confirmed || reader == 0 && BUG == OWNER_PASSES_GUARDED) ->
       EndRead() }
  /* The owner also owns the next epoch, which has not started. */
  :: d_step { reading && reader == 0 && sealed[0] && shown != NEXT_EPOCHS_WRITE &&
              (NONE_IN_DOUBT(0) || BUG == GUARD_ENDS_WITH_THE_EPOCH) ->
       EndRead() }
  od
}

init {
  atomic {
    select(reader : 0 .. 1);
    select(guarded_after : 0 .. WRITES);
    promise[OTHER] = FRESH; promise[THIRD] = FRESH;
    run Member(0); run Member(1); run Member(2); run Reader()
  }
}
