/*
 * The places of one student in one lecture (docs/positions.md), as viewings save, edges decide and
 * replicas merge. rule.pml has the rule, judge.pml what must hold, and tests/model/run checks it.
 *
 * The store is what every quorum holds, which quorum.pml justifies. A replica only merges, so all
 * that one which lags, an old disk or a backup can do is to bring a write late, or again. So a save
 * reaches its edge at any time or never, and so does the edge's write reach the store, any number
 * of times. Its answer, and the player's, may be lost.
 *
 * Clocks are right, and play is either none or enough. Left out is that the cap takes the row of a
 * viewing in its first 30 s of play, between two of its saves, and that its edge fails just then.
 */

#ifndef VIEWINGS
#define VIEWINGS 3
#endif
#ifndef SAVES
#define SAVES 3 /* Sent by all viewings together. At most 6. */
#endif
#ifndef PLACES
#define PLACES VIEWINGS /* That are offered. */
#endif
#ifndef ROWS
#define ROWS VIEWINGS /* The cap. */
#endif
#ifndef BROWSERS
#define BROWSERS 0 /* With 0, each viewing has its own. */
#endif
#ifndef LAG
#define LAG SAVES /* So many saves may be on their way when another is sent. */
#endif
#ifndef REWRITES
#define REWRITES 2 /* Of one save, after its answer. */
#endif
/* Each of these is 0 or 1. */
#ifndef GLANCES
#define GLANCES 0
#endif
#ifndef PAUSES
#define PAUSES 0 /* With their retries, and later presses. */
#endif
#ifndef SEEKS
#define SEEKS 0 /* Back to the frame of the last save but one, or a press that has not moved. */
#endif
#ifndef ERASURE
#define ERASURE 0
#endif
#ifndef RESTORE
#define RESTORE 0 /* Of another store's backup, whose one row is the last viewing's. */
#endif

#define NO_BUG 0
#define KEEP_THE_LAST_TO_ARRIVE 1
#define KEEP_ONLY_THE_LAST_PLAY 2
#define HIDE_A_PLACE_THAT_HAS_MOVED 3
#define REVIVE_ON_A_RETRY 4
#define LEAD_BY_ARRIVAL 5
#define KEEP_THE_RANK_OF_THE_PRESS 6
#define FORGET_THE_SOURCES_PLAY 7
#define PRESUME_ALL_PLAY 8
#define FORGET_WHO_WAS_PUSHED_OUT 9
#define PUSH_OUT_THE_OLDEST 10
#define CAP_WHAT_IS_OFFERED 11
#define CAP_WITHOUT_A_FLOOR 12
#define SAVE_AFTER_AN_ERASURE 13
#define RANK_A_RESTORED_ROW 14
#ifndef BUG
#define BUG NO_BUG
#endif

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define RAISE(a, b) a = MAX(a, b)
#define EACH(v) for (v : 0 .. VIEWINGS - 1)
#define EACH_SAVE(k) for (k : 1 .. SAVES)
#define NOBODY VIEWINGS
#define FOREIGN (VIEWINGS - 1)
#define TICK 32 /* Leaves room for the steps by which an edge makes one time later than another. */

#define ON_ITS_WAY 1
#define WRITING 2
#define DONE 0

/* A save's sequence is its index here. The last stands for the restored row. */
typedef Save {
  byte viewing; byte frame; byte from; byte sent; byte pressed; byte played_until;
  byte source; /* The save at `from`, for the judge. */
  bit real; bit paused; bit entitled; bit stored_before; bit retry;
  bit unread;  /* Its edge wrote it without knowing its row. */
  bit crossed; /* Another write has come since its edge read. */
  unsigned state : 2; unsigned rewrites : 2
};
Save save[SAVES + 2];
#define S save[k]
#define ME save[k].viewing
byte saves; byte started; byte browsers; byte clock = TICK;
byte browser[VIEWINGS];
byte last[VIEWINGS];     /* Each viewing's latest save, */
byte previous[VIEWINGS]; /* and the one before. */
bit answered[VIEWINGS];  /* That latest was acknowledged. */

#include "rule.pml"
#include "judge.pml"

/* The row that a connection last heard of, and whether it was first. */
Row known[VIEWINGS];
bit was_first[VIEWINGS];

inline finish(k) {
  S.state = DONE; S.rewrites = 0; S.crossed = 0;
  clear(k)
}

inline read_and_decide(k) {
  look(); decide(k);
  if
  :: refused -> finish(k)
  :: else ->
    announce();
    if
    :: announces
    :: else -> S.state = WRITING; keep(k)
    fi
  fi
}

/* An answer is a quorum's read. A claim that is not first gets a ticket, unless it gives way. */
inline answer(k) {
  check_that_it_holds(k);
  decide(k); compare(k);
  if
  :: refused || (!held && S.rewrites == REWRITES) -> finish(k)
  :: !refused && (!held || improves) && S.rewrites < REWRITES -> keep(k); S.rewrites++
  :: else ->
    look(); offer(SEEN);
    if
    :: first == ME || !IS_CLAIM || (first != NOBODY && GIVES_WAY(ROW(SEEN, first))) ->
      acknowledge(k);
      if
      :: k == last[ME] && saves < SAVES ->
        answered[ME] = 1; copy(known[ME], ROW(SEEN, ME)); was_first[ME] = (first == ME)
      :: else
      fi
    :: else
    fi;
    finish(k); judge()
  fi
}

inline cross(k) {
  crossing = S.crossed;
  EACH_SAVE(c) { save[c].crossed = save[c].crossed || (PLACES < VIEWINGS && SAVES > 3 && c != k && save[c].state == WRITING) }
}

inline advance(k) {
  if
  :: d_step { S.state == ON_ITS_WAY -> printf("read %d\n", k); read_and_decide(k); skip }
  :: d_step { S.state == WRITING -> printf("write %d\n", k); merge(k); cross(k); judge() }
    if
    :: LAG > 0
    :: d_step { printf("answer %d\n", k); answer(k); skip }
    fi
  :: S.state == DONE
  fi
}

/* A new viewing begins at a link, or continues from any place that is offered. */
inline begin(k) {
  started++; S.entitled = 1; S.pressed = clock - 1; S.frame = k;
#if BROWSERS
  select (other : 0 .. browsers); browser[who] = other;
  browsers = (other == browsers && other < BROWSERS - 1 -> other + 1 : browsers);
#else
  browser[who] = who;
#endif
  select (other : 0 .. who);
  if
  :: other < who && shown[other] != 0 -> S.source = shown[other]; S.from = save[S.source].frame
  :: RESTORE && other == who && shown[FOREIGN] != 0 -> S.source = SAVES + 1; S.from = SAVES + 1
  :: other == who || shown[other] == 0
  fi
}

#define LAST save[last[who]]
inline go_on(k) {
  S.real = LAST.real; S.source = LAST.source; S.pressed = LAST.pressed; S.frame = k;
  S.stored_before = LAST.stored_before;
  if
  :: S.entitled = LAST.entitled; S.from = LAST.from
  :: answered[who] -> S.stored_before = 1; heard = 1
  fi;
  if
  :: !LAST.paused
  :: LAST.paused && !heard -> S.retry = 1; S.frame = LAST.frame
  :: (LAST.paused || ERASURE) -> S.entitled = 1; S.pressed = clock - 1
  :: SEEKS && LAST.paused -> S.entitled = 1; S.pressed = clock - 1; S.frame = LAST.frame
  :: SEEKS && !LAST.paused && previous[who] != 0 -> S.frame = save[previous[who]].frame
  fi
}

inline send() {
  select (who : 0 .. (started < VIEWINGS - RESTORE -> started : started - 1));
  /* Each viewing gets its turn. */
  who = (SAVES == VIEWINGS && BROWSERS -> started : who);
  k = saves + 1; clock = clock + TICK; ME = who; S.sent = clock; S.state = ON_ITS_WAY;
  if
  :: who == started -> begin(k)
  :: else -> go_on(k)
  fi;
  if
  :: S.retry -> S.paused = 1; S.played_until = LAST.played_until
  :: else ->
    S.played_until = clock; replaced[who] = 0;
    if :: skip :: PAUSES -> S.paused = 1 fi;
    if :: GLANCES :: S.real = 1 fi
  fi;
  /* A routine save is written with no read. After a failure its edge may know no row. */
  if
  :: skip
  :: !S.entitled && S.from == 0 && known[who].sequence != 0 ->
    d_step { own_change(k, known[who], was_first[who]); S.state = WRITING; skip }
  :: !S.entitled && S.from == 0 && !S.paused && (ROWS == VIEWINGS || S.real) ->
    d_step { own_change(k, nothing, 0); S.unread = 1; S.state = WRITING; skip }
  fi;
  d_step {
    printf("save %d: viewing %d, frame %d, from %d, paused %d, entitled %d, real %d, blind %d\n",
           k, who, S.frame, S.from, S.paused, S.entitled, S.real, S.state == WRITING);
    previous[who] = (SEEKS -> last[who] : 0); last[who] = k; saves = k; answered[who] = 0;
    EACH(v) {
      if
      :: saves == SAVES -> copy(known[v], nothing); was_first[v] = 0; answered[v] = 0
      :: else
      fi
    }
    who = 0; other = 0; k = 0; heard = 0
  }
}

#define OPEN(k) (save[k % (SAVES + 1)].state != DONE && k <= SAVES)
#define UNDER_WAY (OPEN(1) + OPEN(2) + OPEN(3) + OPEN(4) + OPEN(5) + OPEN(6))

init {
  byte who; byte other; byte k; bit heard;
end:
  do
  :: atomic { saves < SAVES && UNDER_WAY <= LAG -> send() }
  :: atomic { UNDER_WAY > 0 -> select (k : 1 .. saves); advance(k); k = 0 }
#if ERASURE
  :: d_step {
      erased == 0 && saves > 0 ->
      printf("erase\n");
      clock = clock + TICK; erased = clock; erase();
      forget_what_was_promised(); judge()
    }
#endif
#if RESTORE
  /* Its clocks were fast, and it is later than any erasure. */
  :: d_step {
      save[SAVES + 1].frame == 0 && (erased != 0 || !ERASURE) ->
      printf("restore\n");
      save[SAVES + 1].frame = SAVES + 1; save[SAVES + 1].real = 1; browser[FOREIGN] = FOREIGN;
      restore(); judge()
    }
#endif
  od
}
