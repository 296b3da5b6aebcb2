/*
 * Which device owns a position (docs/positions.md): two devices, two edges and three replicas.
 * It follows src/roles/edge/position_writer.cpp, src/tools/player/saver.cpp and the quorums of
 * src/roles/store/store_client.cpp. tests/model/run checks it.
 *
 * Every step may be delayed for any time, and a request may never reach its third replica.
 * A save's sequence stands for its position too.
 */

#ifndef PRESSES
#define PRESSES 2 /* Of play, on both devices together. */
#endif
#ifndef SAVES
#define SAVES 3 /* Sent by both devices together. */
#endif
#ifndef FAULTS
#define FAULTS 1
#endif
#ifndef MOST_TICKETS
#define MOST_TICKETS 1 /* For one save. */
#endif
/* With FOREIGN, a fault may also give a device this epoch, from another record. */
#define FOREIGN_EPOCH 9

#define NO_BUG 0
#define ACKNOWLEDGE_DESPITE_HIGHER_TICKET 1
#define TAKE_UP_TICKET_WHILE_PAUSED 2
#define RENEW_OVER_A_RIVAL 3
#define FORGET_OWN_LATER_SAVE 4
#define USE_TICKET_WITHOUT_WRITING_IT 5
#define SERVE_WITHOUT_CATCHING_UP 6
#define NEVER_CLAIM 7
#define ACKNOWLEDGE_WHAT_THE_ANSWER_HOLDS 8
#define ACCEPT_ANY_PROPOSAL 9
#define COUNT_A_REFUSAL_AS_A_VOTE 10
#define REPLACE_WHAT_WAS_HEARD_IN_A_PAUSE 11
#define TAKE_AN_OFFER_FOR_ANY_SAVE 12
#ifndef BUG
#define BUG NO_BUG
#endif

#define MAX(a, b) ((a) > (b) -> (a) : (b))
/* A ticket is epoch * 2 + device, and 0 is none. */
#define TICKET(epoch, device) ((epoch) * 2 + (device))
#define EPOCH(ticket) ((ticket) / 2)
#define HOLDER(ticket) ((ticket) % 2)
#define RANK(record) (record.owner * 16 + record.sequence)
#define HIGHEST(record) MAX(record.ticket, record.owner)

typedef Record { byte ticket; byte owner; byte sequence };

typedef Device {
  bit playing; bit claiming; bit superseded;
  byte epoch; byte sequence; byte pressed_after;
  byte replaces /* The other device's save that it has heard of, and played after. */
};

mtype = { IDLE, WRITE, START, CLAIM, RENEW, SAVED, OFFER, SUPERSEDED };

typedef Edge {
  mtype step = IDLE;
  /* The connection. */
  bit device; byte epoch; byte offer; byte latest;
  short offered; /* The other device's save that it was told of with `offer`. */
  /* The save in hand. */
  byte sequence; bit claim; byte replaces; byte tries; bit took_up;
  /* The store's client. `stored` is what the votes so far add up to. */
  Record request; Record stored; bit votes; bit proposed; bit refused
};

Record replica[3];
byte voted[3]; /* The edges whose request it has answered, as bits. */
Record stray; /* A request that its edge has given up, and that is still on its way. */
Device device[2];
Edge edge[2];
byte presses; byte saves; byte faults;

/* What only the judge knows. */
Record acknowledged[2];
byte heard[2];     /* How many saves the other device had sent when this one last played. */
byte witness[32];  /* That number for each save, as it was sent. */
bit calm;          /* Device 0 has pressed play for good. The other is silent, and nothing fails. */
bit answered;      /* It has been acknowledged since. */
hidden byte i; hidden byte j; hidden byte holders; hidden byte spare; hidden Record written;

inline merge(into, from) {
  into.ticket = MAX(into.ticket, from.ticket);
  if
  :: RANK(from) > RANK(into) -> into.owner = from.owner; into.sequence = from.sequence
  :: else
  fi
}

inline clear(record) { record.ticket = 0; record.owner = 0; record.sequence = 0 }

/*
 * The rule. An acknowledged save is on two replicas until it is displaced. What displaces it is
 * a later save of the same device, or a save of a device that played after it was sent.
 */
inline judge() {
  for (j : 0 .. 1) {
    holders = 0;
    for (i : 0 .. 2) {
      if
      :: RANK(replica[i]) < RANK(acknowledged[j])
      :: else ->
        holders++;
        assert(acknowledged[j].sequence <= (HOLDER(replica[i].owner) == j -> replica[i].sequence :
               witness[HOLDER(replica[i].owner) * 16 + replica[i].sequence]))
      fi
    }
    assert(holders >= 2)
  }
  skip /* A d_step cannot end in a loop. */
}

/* The replicas are alike, so keeping them sorted loses no behaviour and saves most states. */
#define KEY(r) (((RANK(replica[r]) * 256 + replica[r].ticket) * 4) + voted[r])
#define SWAP(a, b) spare = a; a = b; b = spare
inline order(a, b) {
  if
  :: KEY(a) < KEY(b) ->
    SWAP(replica[a].ticket, replica[b].ticket); SWAP(replica[a].owner, replica[b].owner);
    SWAP(replica[a].sequence, replica[b].sequence); SWAP(voted[a], voted[b])
  :: else
  fi
}

/* Once the devices have sent all that they may, nothing reads their state or an idle edge's. */
#ifdef LIVENESS
#define SPENT answered
#else
#define SPENT (saves == SAVES)
#endif
inline tidy() {
  order(0, 1); order(1, 2); order(0, 1);
  for (i : 0 .. 1) {
    if
    :: SPENT ->
      device[i].playing = 0; device[i].claiming = 0; device[i].superseded = 0; heard[i] = 0;
      device[i].epoch = 0; device[i].sequence = 0; device[i].pressed_after = 0;
      device[i].replaces = 0
    :: else
    fi;
    if
    :: SPENT && (edge[i].step == IDLE || edge[i].step == OFFER || edge[i].step == SUPERSEDED) ->
      edge[i].step = IDLE; edge[i].device = 0; edge[i].epoch = 0; edge[i].offer = 0;
      edge[i].latest = 0; edge[i].sequence = 0; edge[i].claim = 0; edge[i].tries = 0;
      edge[i].replaces = 0; edge[i].offered = 0; edge[i].took_up = 0; clear(edge[i].stored)
    :: else
    fi
  }
  skip
}

/* The edge. */

#define ME edge[e]
#define OWN TICKET(ME.epoch, ME.device)
#define OUTRANKED (ME.stored.owner != 0 && HOLDER(ME.stored.owner) != ME.device)
#define TOOK_UP_OFFER (ME.took_up && ME.offered != 0 && \
  (ME.offered == RANK(ME.stored) || BUG == TAKE_AN_OFFER_FOR_ANY_SAVE))
#define UNKNOWN_RIVAL (OUTRANKED && !TOOK_UP_OFFER && ME.stored.sequence != ME.replaces)

inline submit(next) { ME.step = next; clear(ME.stored) }

inline write() {
  ME.request.owner = OWN; ME.request.sequence = ME.latest; ME.proposed = 1; submit(WRITE)
}

inline drop_votes(k) {
  edge[k].votes = 0; edge[k].refused = 0;
  voted[0] = voted[0] & (2 - k); voted[1] = voted[1] & (2 - k); voted[2] = voted[2] & (2 - k)
}

inline drop_request() { clear(ME.request); ME.proposed = 0; drop_votes(e) }

inline finish() {
  ME.step = IDLE; ME.sequence = 0; ME.claim = 0; ME.replaces = 0; ME.tries = 0; ME.took_up = 0;
  clear(ME.stored); drop_request()
}

/* A stray proposal counts as if it were accepted, unless no replica ever would. */
inline give_up() {
  if
  :: EPOCH(ME.request.owner) != FOREIGN_EPOCH -> merge(stray, ME.request)
  :: else
  fi;
  finish()
}

/* The product tries a ticket, and learns from a refusal how high to go. Here it looks first. */
inline take_ticket(purpose) {
  if
  :: ME.tries == MOST_TICKETS -> finish()
  :: else -> ME.tries++; submit(purpose)
  fi
}

inline choose_ticket(a, b) {
  j = MAX(HIGHEST(replica[a]), HIGHEST(replica[b]));
  ME.request.ticket = TICKET(MAX(EPOCH(j), ME.epoch) + 1, ME.device)
}

inline seek_ticket() {
  if
  :: ((OUTRANKED && !TOOK_UP_OFFER) || ME.epoch == 0) && ME.claim ->
    if
    :: ME.offer > ME.epoch && ME.offer >= EPOCH(HIGHEST(ME.stored)) -> ME.step = OFFER
    :: else -> take_ticket(CLAIM)
    fi
  :: UNKNOWN_RIVAL && !ME.claim -> ME.step = SUPERSEDED
  :: else -> take_ticket(RENEW)
  fi
}

/* The device gets its answer. */
#define IT device[ME.device]

inline hear() {
  if
  :: ME.step != SAVED && OUTRANKED && (IT.claiming || BUG == REPLACE_WHAT_WAS_HEARD_IN_A_PAUSE) ->
    IT.replaces = ME.stored.sequence
  :: else
  fi;
  if
  :: ME.step == SAVED ->
    IT.epoch = MAX(IT.epoch, ME.epoch);
    if
    :: ME.stored.sequence > IT.pressed_after ->
      IT.claiming = 0; IT.replaces = 0; answered = answered || (calm && ME.device == 0)
    :: else
    fi
  :: ME.step == OFFER ->
    ME.offered = (OUTRANKED -> RANK(ME.stored) : 0);
    if
    :: IT.claiming || BUG == TAKE_UP_TICKET_WHILE_PAUSED -> IT.epoch = MAX(IT.epoch, ME.offer)
    :: else
    fi
  :: ME.step == SUPERSEDED && ME.sequence > IT.pressed_after -> IT.superseded = 1; IT.claiming = 0
  :: else
  fi;
  finish()
}

/* A quorum has answered. */
inline conclude() {
  j = ME.request.ticket;
  written.owner = ME.request.owner; written.sequence = ME.request.sequence;
  drop_request();
  if
  :: ME.stored.owner != 0 && HOLDER(ME.stored.owner) == ME.device ->
    ME.epoch = MAX(ME.epoch, EPOCH(ME.stored.owner));
    ME.latest = (BUG == FORGET_OWN_LATER_SAVE -> ME.latest : MAX(ME.latest, ME.stored.sequence))
  :: else
  fi;
  if
  :: ME.step == WRITE ->
    if
    :: (BUG == ACKNOWLEDGE_DESPITE_HIGHER_TICKET -> ME.stored.owner : HIGHEST(ME.stored)) ==
       written.owner && RANK(ME.stored) >= RANK(written) ->
      ME.step = SAVED;
      if
      :: BUG != ACKNOWLEDGE_WHAT_THE_ANSWER_HOLDS -> ME.stored.sequence = written.sequence
      :: else
      fi;
      /* An acknowledgement never goes back. */
      assert(RANK(ME.stored) < RANK(acknowledged[ME.device]) ||
             ME.stored.sequence >= acknowledged[ME.device].sequence);
      merge(acknowledged[ME.device], ME.stored);
      acknowledged[ME.device].ticket = 0;
      judge();
      hear()
    :: else ->
      if
      :: HIGHEST(ME.stored) == OWN -> write()
      :: else -> seek_ticket()
      fi
    fi
  :: ME.step != WRITE && HIGHEST(ME.stored) != j && BUG != USE_TICKET_WITHOUT_WRITING_IT ->
    finish() /* Trying again is the same as the device's next save. */
  :: else ->
    if
    :: ME.step == START ->
      if
      :: OUTRANKED -> ME.offer = EPOCH(j)
      :: else -> ME.epoch = EPOCH(j)
      fi;
      finish()
    :: ME.step == CLAIM -> ME.offer = EPOCH(j); ME.step = OFFER
    :: ME.step == RENEW && (!UNKNOWN_RIVAL || BUG == RENEW_OVER_A_RIVAL) ->
      ME.epoch = EPOCH(j); write()
    :: else -> seek_ticket()
    fi
  fi
}

/*
 * The request reaches replica r, whose answer is a vote. Two votes' sum is written back. A proposal
 * that only one of them accepted is written again, as it is.
 */
inline vote(r) {
  if
  :: BUG == USE_TICKET_WITHOUT_WRITING_IT && ME.step != WRITE
  :: ME.proposed && HIGHEST(replica[r]) != ME.request.owner && BUG != ACCEPT_ANY_PROPOSAL ->
    ME.refused = BUG != COUNT_A_REFUSAL_AS_A_VOTE
  :: else -> merge(replica[r], ME.request)
  fi;
  merge(ME.stored, replica[r]);
  voted[r] = voted[r] | (1 << e);
  if
  :: ME.votes == 0 -> ME.votes = 1; judge()
  :: ME.votes == 1 && ME.refused && RANK(ME.stored) >= RANK(ME.request) &&
     ME.stored.owner == ME.request.owner ->
    ME.proposed = 0; drop_votes(e); clear(ME.stored); judge()
  :: else ->
    for (i : 0 .. 2) {
      if
      :: voted[i] & (1 << e) -> merge(replica[i], ME.stored)
      :: else
      fi
    }
    judge();
    conclude()
  fi
}

#define ASKING (ME.request.ticket != 0 || ME.request.owner != 0)
#define VOTE(r) d_step { ASKING && !(voted[r] & (1 << e)) -> vote(r); tidy() }
#define CHOOSE(a, b) d_step { !ASKING && (ME.step == START || ME.step == CLAIM || ME.step == RENEW) -> \
  choose_ticket(a, b) }

inline connect(d) {
  ME.device = d; ME.epoch = 0; ME.offer = 0; ME.offered = 0; ME.latest = 0
}

/* The device. */

/* It has heard of the save that a quorum holds, as a page does when it opens. */
inline press(d) {
  device[d].replaces = (HOLDER(replica[1].owner) != d -> replica[1].sequence : 0);
  device[d].playing = 1; device[d].claiming = BUG != NEVER_CLAIM;
  device[d].superseded = 0;
  device[d].pressed_after = device[d].sequence;
  heard[d] = device[1 - d].sequence
}

inline send(d) {
  if
  :: ME.device != d -> connect(d)
  :: else
  fi;
  device[d].sequence++;
  saves = saves + !calm;
  assert(device[d].sequence < 16);
  if
  :: device[1 - d].playing -> heard[1 - d] = device[d].sequence
  :: else
  fi;
  witness[d * 16 + device[d].sequence] = heard[d];
  ME.sequence = device[d].sequence; ME.claim = device[d].claiming;
  ME.replaces = (ME.claim -> 0 : device[d].replaces);
  ME.took_up = ME.offer != 0 && device[d].epoch == ME.offer;
  ME.latest = MAX(ME.latest, ME.sequence); ME.epoch = MAX(ME.epoch, device[d].epoch);
  if
  :: ME.epoch != 0 -> write()
  :: else -> seek_ticket()
  fi
}

/* The edges are alike too, so the first of them gets the first request. */
#define FREE (ME.step == IDLE && (e == 0 || edge[0].step != IDLE || saves > 0 || replica[0].ticket > 0))
#define AWAITS(e) (edge[e].step != IDLE && edge[e].device == 0 && edge[e].sequence > device[0].pressed_after)
#define SEND(d) d_step { FREE && !device[d].superseded && \
  (calm -> d == 0 && !answered && !AWAITS(1 - e) : \
           (device[d].playing || device[d].sequence > 0) && saves < SAVES) -> \
  send(d); tidy() }
#define START_AT(d) d_step { !calm && saves < SAVES && FREE && presses < PRESSES && \
  !device[d].playing && device[d].sequence == 0 -> presses++; press(d); connect(d); take_ticket(START) }
#define FAULT (!calm && faults < FAULTS)

proctype edge_and_its_viewers(bit e) {
end:
  do
  :: START_AT(0) :: START_AT(1)
  :: SEND(0) :: SEND(1)
  :: CHOOSE(0, 1) :: CHOOSE(0, 2) :: CHOOSE(1, 2)
  :: VOTE(0) :: VOTE(1) :: VOTE(2)
  :: d_step { ME.step == OFFER || ME.step == SUPERSEDED -> hear(); tidy() }
  /* It restarts, or its connection breaks. Any answer is lost. */
  :: d_step { FAULT -> faults++; give_up(); connect(0); tidy() }
  /* Its request times out. */
  :: d_step { FAULT && ASKING -> faults++; give_up(); tidy() }
  od
}

#define PRESS(d) d_step { !calm && saves < SAVES && presses < PRESSES -> presses++; press(d) }
#define PAUSE(d) d_step { !calm && device[d].playing -> device[d].playing = 0; device[d].claiming = 0 }

/* It comes back with an empty disk and catches up. Its earlier votes are void (crash vectors). */
inline lose_disk(r) {
  faults++;
  clear(replica[r]);
  for (i : 0 .. 2) {
    if
    :: BUG != SERVE_WITHOUT_CATCHING_UP && i != r -> merge(replica[r], replica[i])
    :: else
    fi
  }
  for (i : 0 .. 1) {
    if
    :: voted[r] & (1 << i) ->
      drop_votes(i);
      clear(edge[i].stored)
    :: else
    fi
  }
  judge()
}

#define REPLICA(r) \
  d_step { FAULT -> lose_disk(r); tidy() } \
  :: d_step { (stray.ticket > replica[r].ticket || RANK(stray) > RANK(replica[r])) -> \
              merge(replica[r], stray); judge(); tidy() }

active proctype world() {
  atomic { run edge_and_its_viewers(0); run edge_and_its_viewers(1) }
end:
  do
  :: PRESS(0) :: PRESS(1)
  :: PAUSE(0) :: PAUSE(1)
  :: REPLICA(0) :: REPLICA(1) :: REPLICA(2)
#ifdef FOREIGN
  :: d_step { FAULT && device[1].epoch < FOREIGN_EPOCH -> faults++; device[1].epoch = FOREIGN_EPOCH }
#endif
#ifdef LIVENESS
  :: d_step { !calm -> calm = 1; device[1].playing = 0; device[1].claiming = 0; press(0) }
#endif
  od
}

#ifdef LIVENESS
ltl a_lone_device_is_acknowledged { [] (calm -> <> answered) }
#endif
