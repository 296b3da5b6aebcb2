/*
 * How the rows of one record reach five replicas with a quorum of three (docs/store.md). It follows
 * src/roles/store/store_client.cpp. rows.pml takes what is checked here for granted: every answer
 * shows all that an earlier answer showed. tests/model/run checks both.
 *
 * Two viewings save, each through an edge of its own, and either edge may read. Every step may be
 * delayed for any time, and a request may reach no more than its quorum.
 */

#define REPLICAS 5
#define QUORUM 3
#ifndef SAVES
#define SAVES 2 /* Sent by both viewings together. At most 7. */
#endif
#ifndef READS
#define READS 1
#endif
#ifndef CRASHES
#define CRASHES 0 /* Of an edge, whose request may arrive later. */
#endif
#ifndef LOST_DISKS
#define LOST_DISKS 0
#endif

#define NO_BUG 0
#define CATCH_UP_FROM_TWO 1
#define IGNORE_INCARNATIONS 2
#define ANSWER_WITHOUT_WRITING_BACK 3
#define KEEP_THE_LAST_TO_ARRIVE 4
#ifndef BUG
#define BUG NO_BUG
#endif

#define MAX(a, b) ((a) > (b) -> (a) : (b))
/* A row is its sequence, and 0 if there is none. */
typedef Record { byte row[2] };
#define SAME(a, b) (a.row[0] == b.row[0] && a.row[1] == b.row[1])

/* `answer` is what the votes so far add up to. */
typedef Edge { bit asking; Record request; Record answer; byte votes; bit differ; bit writing_back };

Record replica[REPLICAS];
byte voted[REPLICAS]; /* The edges to which it can give no further vote, as bits. */
Record stray;
Edge edge[2];
byte sequence[2]; byte reads; byte crashes; byte lost_disks;

Record shown; /* What only the judge knows: all that any answer has shown. */
hidden byte i; hidden byte j; hidden byte d; hidden byte count; hidden byte spare;

inline clear(record) { record.row[0] = 0; record.row[1] = 0 }

inline merge(into, from) {
  into.row[0] = MAX(into.row[0], from.row[0]); into.row[1] = MAX(into.row[1], from.row[1])
}

/* No quorum lacks a save that was acknowledged or read. */
inline judge() {
  for (d : 0 .. 1) {
    count = 0;
    for (i : 0 .. REPLICAS - 1) { count = count + (replica[i].row[d] < shown.row[d]) }
    assert(count < QUORUM)
  }
}

/* The replicas are alike, so keeping them sorted loses no behaviour and saves most states. */
#define KEY(r) ((replica[r].row[0] * 8 + replica[r].row[1]) * 4 + voted[r])
#define SWAP(a, b) spare = a; a = b; b = spare
inline settle() {
  for (i : 1 .. REPLICAS - 1) {
    j = i;
    do
    :: j > 0 && KEY(j - 1) < KEY(j) ->
      SWAP(replica[j - 1].row[0], replica[j].row[0]);
      SWAP(replica[j - 1].row[1], replica[j].row[1]);
      SWAP(voted[j - 1], voted[j]);
      j--
    :: else -> break
    od
  }
  judge();
  skip /* A d_step cannot end in a loop. */
}

#define E edge[e]

inline new_round() {
  E.votes = 0; E.differ = 0;
  for (i : 0 .. REPLICAS - 1) { voted[i] = voted[i] & ~(1 << e) }
}

inline go_idle() {
  E.asking = 0; E.writing_back = 0; clear(E.request); clear(E.answer); new_round()
}

inline vote(r) {
  if
  :: BUG == KEEP_THE_LAST_TO_ARRIVE && E.request.row[1 - e] != 0 -> clear(replica[r])
  :: else
  fi;
  merge(replica[r], E.request);
  if
  :: !E.writing_back ->
    E.differ = E.differ || (E.votes > 0 && !SAME(E.answer, replica[r]));
    merge(E.answer, replica[r])
  :: else
  fi;
  voted[r] = voted[r] | (1 << e);
  E.votes++;
  if
  :: E.votes < QUORUM
  :: E.votes == QUORUM && E.differ && BUG != ANSWER_WITHOUT_WRITING_BACK ->
    merge(E.request, E.answer); E.writing_back = 1; new_round()
  :: else -> merge(shown, E.answer); go_idle()
  fi
}

#define VOTE(r) d_step { E.asking && (voted[r] & (1 << e)) == 0 && \
                         (r == 0 || KEY(r) != KEY((r + REPLICAS - 1) % REPLICAS)) -> vote(r); settle() }

proctype Site(byte e) {
end:
  do
  :: VOTE(0) :: VOTE(1) :: VOTE(2) :: VOTE(3) :: VOTE(4)
  :: d_step {
      !E.asking && sequence[0] + sequence[1] < SAVES ->
      sequence[e]++; E.request.row[e] = sequence[e]; E.asking = 1
    }
  :: d_step { !E.asking && reads < READS -> reads++; E.asking = 1 }
  :: d_step {
      E.asking && crashes < CRASHES ->
      crashes++; clear(stray); merge(stray, E.request); go_idle(); settle()
    }
  od
}

#define STRAY(r) d_step { stray.row[0] + stray.row[1] != 0 -> merge(replica[r], stray); settle() }

/*
 * A replica loses its disk, and catches up from all the others but `absent`, which may have lost
 * its own too. They now know its new incarnation, so their votes no longer count with its old one.
 */
inline lose_disk(lost, absent) {
  lost_disks++;
  clear(replica[lost]);
  count = 0;
  for (i : 0 .. REPLICAS - 1) {
    j = REPLICAS - 1 - i;
    if
    :: j != lost && j != absent && (count < 2 || BUG != CATCH_UP_FROM_TWO) ->
      count++;
      merge(replica[lost], replica[j]);
      voted[j] = voted[j] | (BUG == IGNORE_INCARNATIONS -> 0 : voted[lost])
    :: else
    fi
  }
  settle()
}

init {
  byte lost; byte absent;
  atomic { run Site(0); run Site(1) }
end:
  do
  :: STRAY(0) :: STRAY(1) :: STRAY(2) :: STRAY(3) :: STRAY(4)
  :: atomic {
      lost_disks < LOST_DISKS ->
      select (lost : 0 .. 4); select (absent : 0 .. 4);
      d_step { lose_disk(lost, absent); lost = 0; absent = 0 }
    }
  od
}
