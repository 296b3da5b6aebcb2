/*
 * The places of one student in one lecture (docs/positions.md): two devices, two edges, and five
 * replicas with a quorum of three. It follows src/roles/edge/position_writer.cpp,
 * src/protocol/positions/revise.cpp, src/tools/player/saver.cpp and the quorums of
 * src/roles/store/store_client.cpp. tests/model/run checks it.
 *
 * Every step may be delayed for any time, and a request may reach no more than its quorum.
 * A save's sequence stands for its frame too. With five replicas, both devices play throughout,
 * each on an edge of its own. With one, they also pause, press play and change edges.
 */

#ifndef REPLICAS
#define REPLICAS 5
#endif
#define QUORUM (REPLICAS / 2 + 1)
#ifndef PRESSES
#define PRESSES 2 /* Of play, on both devices together. */
#endif
#ifndef SAVES
#define SAVES 2 /* Sent by both devices together. */
#endif
#ifndef REVISIONS
#define REVISIONS SAVES /* Reserved by both edges together. At most 7. */
#endif
#ifndef CRASHES
#define CRASHES 0 /* Of an edge, whose request may arrive later. */
#endif
#ifndef LOST_DISKS
#define LOST_DISKS 0
#endif

#define NO_BUG 0
#define ACKNOWLEDGE_AN_UPDATE_DESPITE_A_RESERVATION 1
#define ACKNOWLEDGE_A_LIST_DESPITE_A_RESERVATION 2
#define REPLACE_A_PLACE_THAT_HAS_MOVED 3
#define DROP_THE_OVERTAKEN_PLACE 4
#define TAKE_UP_A_TICKET_WHILE_PAUSED 5
#define TAKE_A_TICKET_FOR_ANY_SAVE 6
#define CATCH_UP_FROM_TWO 7
#define IGNORE_INCARNATIONS 8
#ifndef BUG
#define BUG NO_BUG
#endif

#define MAX(a, b) ((a) > (b) -> (a) : (b))
/* A revision is counter * 8 + author. A device with no place has the sequence 0. */
typedef Record { byte reserved; byte revision; byte sequence[2]; bit first };
#define SAME(a, b) (a.reserved == b.reserved && a.revision == b.revision && \
                    a.sequence[0] == b.sequence[0] && a.sequence[1] == b.sequence[1])

typedef Device {
  bit playing; bit claiming; byte sequence; byte pressed_after;
  byte from /* The other's save that it continued from. */
};

mtype = { IDLE, READ, UPDATE, RESERVE, LIST, SAVED, KEPT, TICKET };

typedef Edge {
  mtype step = IDLE;
  bit device;
  byte overtakes; /* The other's save over which the device has taken up this connection's ticket. */
  byte sequence; bit claim; byte from; byte own; /* The save in hand, and its revision. */
  /* The store's client. `answer` is what the votes so far add up to. */
  Record request; Record answer; byte votes; bit differ; bit writing_back
};

Record replica[REPLICAS];
byte voted[REPLICAS]; /* The edges to which it can give no further vote, as bits. */
Record stray;
Device device[2];
Edge edge[2];
byte presses; byte saves; byte revisions; byte crashes; byte lost_disks;

/* What only the judge knows, of each device. */
byte stored[2];    /* Its highest acknowledged save. */
byte was_first[2]; /* The highest that was acknowledged as the first place. */
byte continued[2]; /* The highest from which the other continued. */
byte seen[2];      /* The highest that had been sent when the other last played. */
hidden byte i; hidden byte j; hidden byte d; hidden byte count; hidden byte spare;

inline clear(record) {
  record.reserved = 0; record.revision = 0; record.sequence[0] = 0; record.sequence[1] = 0;
  record.first = 0
}

inline merge(into, from) {
  into.reserved = MAX(into.reserved, from.reserved);
  if
  :: from.revision > into.revision ->
    into.revision = from.revision; into.first = from.first;
    into.sequence[0] = from.sequence[0]; into.sequence[1] = from.sequence[1]
  :: from.revision == into.revision ->
    into.sequence[0] = MAX(into.sequence[0], from.sequence[0]);
    into.sequence[1] = MAX(into.sequence[1], from.sequence[1])
  :: else
  fi
}

/*
 * The rules, for what any quorum would answer. An acknowledged save stays, unless its device has
 * saved again or the other continued from it. One that was first is overtaken only by a device
 * that played after it was sent.
 */
#define WRONG(r) ((replica[r].sequence[d] < stored[d] && continued[d] < stored[d]) || \
                  (was_first[d] > seen[d] && (replica[r].revision == 0 || replica[r].first != d)))
inline judge() {
  for (d : 0 .. 1) {
    for (i : 0 .. REPLICAS - 1) {
      if
      :: WRONG(i) ->
        count = 0;
        for (j : 0 .. REPLICAS - 1) {
          count = count + (replica[j].revision < replica[i].revision ||
                           (replica[j].revision == replica[i].revision && WRONG(j)))
        }
        assert(count < QUORUM)
      :: else
      fi
    }
  }
}

/* The replicas are alike, so keeping them sorted loses no behaviour and saves most states. */
#define KEY(r) ((((replica[r].revision * 64 + replica[r].reserved) * 8 + replica[r].sequence[0]) * 8 + \
                 replica[r].sequence[1]) * 4 + voted[r])
#define SWAP(a, b) spare = a; a = b; b = spare
inline settle() {
  for (i : 1 .. REPLICAS - 1) {
    j = i;
    do
    :: j > 0 && KEY(j - 1) < KEY(j) ->
      SWAP(replica[j - 1].reserved, replica[j].reserved);
      SWAP(replica[j - 1].revision, replica[j].revision);
      SWAP(replica[j - 1].sequence[0], replica[j].sequence[0]);
      SWAP(replica[j - 1].sequence[1], replica[j].sequence[1]);
      SWAP(replica[j - 1].first, replica[j].first);
      SWAP(voted[j - 1], voted[j]);
      j--
    :: else -> break
    od
  }
  /* Once the devices have sent all that they may, nothing reads their state. */
  for (i : 0 .. 1) {
    if
    :: saves == SAVES ->
      device[i].playing = 0; device[i].claiming = 0; device[i].pressed_after = 0;
      device[i].from = 0; presses = PRESSES
    :: else
    fi
  }
  judge();
  skip /* A d_step cannot end in a loop. */
}

#define E edge[e]
#define OWN E.answer.sequence[E.device]
#define OTHER E.answer.sequence[1 - E.device]
#define D device[E.device]

inline new_round() {
  E.votes = 0; E.differ = 0; clear(E.answer);
  for (i : 0 .. REPLICAS - 1) { voted[i] = voted[i] & ~(1 << e) }
}

inline go_idle() {
  E.step = IDLE; E.sequence = 0; E.claim = 0; E.from = 0; E.own = 0; E.writing_back = 0;
  clear(E.request); new_round()
}

#define CONTINUES (OTHER != 0 && (OWN == 0 || E.claim) && E.from != 0 && \
                   (E.from == OTHER || BUG == REPLACE_A_PLACE_THAT_HAS_MOVED))
#define IS_FIRST (OWN != 0 && E.answer.first == E.device)
#define MOVES_UP (!IS_FIRST && (OTHER == 0 || CONTINUES || E.overtakes == OTHER || \
                                (BUG == TAKE_A_TICKET_FOR_ANY_SAVE && E.overtakes != 0)))

/* With no revision left, the save fails. */
inline reserve() {
  if
  :: revisions < REVISIONS ->
    revisions++;
    E.own = (E.answer.reserved / 8 + 1) * 8 + revisions;
    E.step = RESERVE; clear(E.request); E.request.reserved = E.own; new_round()
  :: else -> go_idle()
  fi
}

/* The judge counts it as acknowledged at once, which is stricter than on its arrival. */
inline answer_device() {
  stored[E.device] = MAX(stored[E.device], E.sequence);
  if
  :: IS_FIRST -> was_first[E.device] = MAX(was_first[E.device], E.sequence); E.step = SAVED
  :: !IS_FIRST && E.claim -> E.step = TICKET
  :: else -> E.step = KEPT
  fi;
  E.overtakes = (E.step == TICKET -> OTHER : 0);
  E.claim = 0; E.from = 0; E.own = 0; clear(E.request); new_round()
}

inline on_answer() {
  if
  :: E.step == READ ->
    D.from = OTHER;
    continued[1 - E.device] = MAX(continued[1 - E.device], OTHER);
    seen[1 - E.device] = device[1 - E.device].sequence;
    go_idle()
  :: E.step == UPDATE ->
    if
    :: OWN >= E.sequence && !MOVES_UP && !CONTINUES &&
       (E.answer.reserved == E.answer.revision || BUG == ACKNOWLEDGE_AN_UPDATE_DESPITE_A_RESERVATION) ->
      answer_device()
    :: else -> reserve()
    fi
  :: E.step == RESERVE && E.answer.reserved == E.own ->
    E.request.reserved = E.own; E.request.revision = E.own;
    E.request.first = (MOVES_UP -> E.device : E.answer.first);
    E.request.sequence[E.device] = MAX(OWN, E.sequence);
    E.request.sequence[1 - E.device] =
      (CONTINUES || (MOVES_UP && BUG == DROP_THE_OVERTAKEN_PLACE) -> 0 : OTHER);
    E.step = LIST; new_round()
  :: E.step == LIST && (E.answer.reserved == E.own || BUG == ACKNOWLEDGE_A_LIST_DESPITE_A_RESERVATION) ->
    answer_device()
  :: else -> reserve()
  fi
}

inline vote(r) {
  merge(replica[r], E.request);
  if
  :: E.step == UPDATE && E.request.reserved == 0 && replica[r].sequence[E.device] != 0 ->
    replica[r].sequence[E.device] = MAX(replica[r].sequence[E.device], E.sequence)
  :: else
  fi;
  if
  :: !E.writing_back ->
    E.differ = E.differ || (E.votes > 0 && !SAME(E.answer, replica[r]));
    merge(E.answer, replica[r])
  :: else
  fi;
  voted[r] = voted[r] | (1 << e);
  E.votes++;
  if
  :: E.votes == QUORUM && E.differ ->
    /* An update is asked again until a quorum agrees. Any other answer is only written back. */
    clear(E.request); merge(E.request, E.answer); new_round();
    E.writing_back = (E.step != UPDATE);
    if
    :: E.writing_back -> merge(E.answer, E.request)
    :: else
    fi
  :: E.votes == QUORUM && !E.differ -> E.writing_back = 0; on_answer()
  :: else
  fi
}

inline connect(to) {
  if
  :: E.device != to -> E.device = to; E.overtakes = 0
  :: else
  fi
}

inline note_playing(who) {
  if
  :: device[who].playing -> seen[1 - who] = device[1 - who].sequence
  :: else
  fi
}

#define ASKING (E.step == READ || E.step == UPDATE || E.step == RESERVE || E.step == LIST)
#define VOTE(r) d_step { r < REPLICAS && ASKING && (voted[r % REPLICAS] & (1 << e)) == 0 && \
                         (r == 0 || KEY(r % REPLICAS) != KEY((r + REPLICAS - 1) % REPLICAS)) -> \
                         vote(r % REPLICAS); settle() }
#define SERVES(who) (E.step == IDLE && saves < SAVES && device[who].pressed_after != 0 && \
                     (REPLICAS == 1 || who == e))
#define SEND(who) d_step { SERVES(who) -> \
  saves++; connect(who); note_playing(who); D.sequence++; \
  E.step = UPDATE; E.sequence = D.sequence; E.claim = D.claiming; E.from = D.from; settle() }
#define CONTINUE(who) d_step { SERVES(who) && \
  device[who].sequence == 0 && device[who].from == 0 && device[1 - who].sequence != 0 -> \
  connect(who); E.step = READ }

proctype Site(byte e) {
end:
  do
  :: VOTE(0) :: VOTE(1) :: VOTE(2) :: VOTE(3) :: VOTE(4)
  :: SEND(0) :: SEND(1)
  :: CONTINUE(0) :: CONTINUE(1)
  :: d_step {
      E.step == SAVED || E.step == KEPT ->
      D.from = 0; D.claiming = D.claiming && E.sequence < D.pressed_after;
      go_idle(); settle()
    }
  :: d_step {
      E.step == TICKET ->
      note_playing(E.device);
      E.overtakes = (D.claiming || BUG == TAKE_UP_A_TICKET_WHILE_PAUSED -> E.overtakes : 0);
      go_idle(); settle()
    }
  :: d_step {
      ASKING && crashes < CRASHES ->
      crashes++; clear(stray); merge(stray, E.request); E.overtakes = 0; go_idle(); settle()
    }
  od
}

/* `pressed_after` is the first sequence after the press, and 0 before any. */
#define PRESS(who) d_step { presses < PRESSES && !device[who].claiming -> \
  presses++; device[who].playing = 1; device[who].claiming = 1; \
  device[who].pressed_after = device[who].sequence + 1 }
#define PAUSE(who) d_step { REPLICAS == 1 && device[who].playing -> \
  device[who].playing = 0; device[who].claiming = 0 }
#define STRAY(r) d_step { r < REPLICAS && stray.reserved != 0 -> \
                          merge(replica[r % REPLICAS], stray); settle() }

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
  atomic {
#if REPLICAS > 1
    PRESS(0); PRESS(1); edge[1].device = 1;
#endif
    run Site(0); run Site(1)
  }
end:
  do
  :: PRESS(0) :: PRESS(1) :: PAUSE(0) :: PAUSE(1)
  :: STRAY(0) :: STRAY(1) :: STRAY(2) :: STRAY(3) :: STRAY(4)
  :: atomic {
      lost_disks < LOST_DISKS && revisions > 0 ->
      select (lost : 0 .. 4); select (absent : 0 .. 4);
      d_step { lose_disk(lost, absent); lost = 0; absent = 0 }
    }
  od
}
