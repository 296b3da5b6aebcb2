/*
 * The places of one student in one lecture (docs/positions.md): rows, ranks, hiding, the cap, an
 * erasure and restores. It follows record.cpp, update.cpp and offers.cpp in src/protocol/positions.
 * tests/model/run checks it.
 *
 * The record `Q` is what every quorum holds, which quorum.pml justifies. `L` is a replica that
 * lags, an old disk, or a backup of this store. A save reaches either at any time, any number of
 * times or never, and either may be merged into the other at any time.
 *
 * Clocks are right, every viewing has a browser of its own, and play is either none or enough.
 * journal/rows-checked.md has the bounds, and what lies beyond them.
 */

#ifndef VIEWINGS
#define VIEWINGS 3
#endif
#ifndef SAVES
#define SAVES 3 /* Sent by all viewings together. At most 7. */
#endif
#ifndef PLACES
#define PLACES VIEWINGS /* That are offered. If they are fewer, it is 1. */
#endif
#ifndef ROWS
#define ROWS VIEWINGS /* The cap. */
#endif
/* Each of these is 0 or 1. */
#ifndef LAG
#define LAG 0
#endif
#ifndef GLANCES
#define GLANCES 0 /* The first save is never one. */
#endif
#ifndef PAUSES
#define PAUSES 0 /* With retries, later presses, and seeks back to the frame of the last save but one. */
#endif
#ifndef ERASURE
#define ERASURE 0
#endif
#ifndef RESTORE
#define RESTORE 0 /* Of another store's backup, whose one row is the last viewing's. */
#endif

#define NO_BUG 0
#define KEEP_THE_LAST_TO_ARRIVE 1
#define HIDE_A_PLACE_THAT_HAS_MOVED 2
#define LEAD_BY_ARRIVAL 3
#define REVIVE_ON_A_RETRY 4
#define CAP_THE_OLDEST 5
#define CAP_WITHOUT_A_MARK 6
#define FORGET_THE_SOURCES_PLAY 7
#define KEEP_MARKS_BY_THEIR_TIME 8
#define SAVE_AFTER_AN_ERASURE 9
#define RANK_A_RESTORED_ROW 10
#define KEEP_ONLY_THE_LAST_PLAY 11
#define HIDE_BY_TIME 12
#ifndef BUG
#define BUG NO_BUG
#endif

#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define Q 0
#define L 1
#define CHANGE 2
#define NOBODY VIEWINGS
#define FOREIGN (VIEWINGS - 1)
#define TICK 16 /* Leaves room for the steps by which a replica makes one time later than another. */
#define EACH(v) for (v : 0 .. VIEWINGS - 1)

/* There is no row without a sequence, and no mark without a time. */
typedef Row {
  byte sequence; byte frame; byte time; byte renewed; byte rank; byte generation; bit real; bit restored
};
typedef Mark { byte frame; byte time; byte dropped; byte generation; bit real };
/* `played` has a bit for what each save told. */
typedef Record { Row row[VIEWINGS]; Mark mark[VIEWINGS]; byte generation; byte played };
Record record[3];
#define ROW(r, v) record[r].row[v]
#define MARK(r, v) record[r].mark[v]

/* A save's sequence is its index here. `source` is for the judge alone. */
typedef Save {
  byte viewing; byte frame; byte from; byte source; byte pressed; byte played_until;
  byte came; /* To its edge. */
  bit real; bit claim; bit paused
};
Save save[SAVES + 2]; /* The last stands for the restored row. */
byte saves; byte clock = TICK; byte started;
byte last[VIEWINGS];     /* Each viewing's latest save, */
byte previous[VIEWINGS]; /* and the one before. */
byte stored[VIEWINGS];   /* Its latest that the quorum has acknowledged. */

/* What only the judge knows. */
byte led[VIEWINGS];  /* Until when it had played, by its latest save that was first. */
byte left[VIEWINGS]; /* The acknowledged save whose place another viewing has replaced. */
byte told;           /* The acknowledged saves, as bits. */
byte erased;         /* When. */
bit restored;
bit sought_back; /* A replica that lags may then take a viewing to have gone on from its mark. */

hidden byte v; hidden byte w; hidden byte first; hidden byte source; hidden byte after;
hidden byte count; hidden byte victim; hidden byte leads; hidden byte listed; hidden byte best;
hidden byte offered[VIEWINGS + 1];

/* Whoever made the mark may have lagged, so it says nothing of a row that is more than it saw. */
#define RENEWED(r, v) (BUG == HIDE_BY_TIME -> ROW(r, v).time : ROW(r, v).renewed)
#define COVERS(r, v, by) (RENEWED(r, v) < MARK(by, v).time && ROW(r, v).real <= MARK(by, v).real)
#define HIDES(r, v) (COVERS(r, v, r) && \
                     (MARK(r, v).frame == ROW(r, v).frame || BUG == HIDE_A_PLACE_THAT_HAS_MOVED))
#define VISIBLE(r, v) (ROW(r, v).sequence != 0 && !HIDES(r, v))
#define LIVE(r, v) (!ROW(r, v).restored || BUG == RANK_A_RESTORED_ROW)
#define STANDING(r, v) (LIVE(r, v) * 256 + ROW(r, v).rank)
#define RECENCY(r, v) (LIVE(r, v) * 256 + ROW(r, v).time)

inline clear_row(r, x) {
  ROW(r, x).sequence = 0; ROW(r, x).frame = 0; ROW(r, x).time = 0; ROW(r, x).rank = 0;
  ROW(r, x).generation = 0; ROW(r, x).real = 0; ROW(r, x).restored = 0; ROW(r, x).renewed = 0
}

inline clear_mark(r, x) {
  MARK(r, x).frame = 0; MARK(r, x).time = 0; MARK(r, x).dropped = 0; MARK(r, x).generation = 0;
  MARK(r, x).real = 0
}

#define HAS_MARK(r, v, since) (MARK(r, v).time != 0 && \
  (BUG == KEEP_MARKS_BY_THEIR_TIME -> MARK(r, v).time > since : MARK(r, v).generation >= since))
#define DROPPED(r, v, by) (ROW(r, v).sequence <= MARK(by, v).dropped && COVERS(r, v, by))
#define HAS_ROW(r, v, by) (ROW(r, v).sequence != 0 && ROW(r, v).generation >= record[by].generation && \
                           !DROPPED(r, v, by))

inline merge(to, other) {
  if
  :: record[other].generation > record[to].generation ->
    record[to].generation = record[other].generation; record[to].played = record[other].played
  :: record[other].generation == record[to].generation ->
    record[to].played = record[other].played |
                        (BUG == KEEP_ONLY_THE_LAST_PLAY && record[other].played -> 0 : record[to].played)
  :: else
  fi;
  EACH(w) {
    if
    :: !HAS_MARK(to, w, record[to].generation) -> clear_mark(to, w)
    :: else
    fi;
    if
    :: HAS_MARK(other, w, record[to].generation) ->
      if
      :: MARK(other, w).time * 256 + MARK(other, w).frame > MARK(to, w).time * 256 + MARK(to, w).frame ->
        MARK(to, w).time = MARK(other, w).time; MARK(to, w).frame = MARK(other, w).frame
      :: else
      fi;
      MARK(to, w).dropped = MAX(MARK(to, w).dropped, MARK(other, w).dropped);
      MARK(to, w).generation = MAX(MARK(to, w).generation, MARK(other, w).generation);
      MARK(to, w).real = MARK(to, w).real | MARK(other, w).real
    :: else
    fi;
    if
    :: !HAS_ROW(to, w, to) -> clear_row(to, w)
    :: else
    fi;
    if
    :: HAS_ROW(other, w, to) ->
      ROW(to, w).restored = ROW(other, w).restored;
      if
      :: ROW(other, w).sequence > ROW(to, w).sequence || BUG == KEEP_THE_LAST_TO_ARRIVE ->
        ROW(to, w).sequence = ROW(other, w).sequence; ROW(to, w).frame = ROW(other, w).frame
      :: else
      fi;
      ROW(to, w).time = MAX(ROW(to, w).time, ROW(other, w).time);
      ROW(to, w).renewed = MAX(ROW(to, w).renewed, ROW(other, w).renewed);
      ROW(to, w).rank = MAX(ROW(to, w).rank, ROW(other, w).rank);
      ROW(to, w).generation = MAX(ROW(to, w).generation, ROW(other, w).generation);
      ROW(to, w).real = ROW(to, w).real | ROW(other, w).real
    :: else
    fi
  }
}

inline apply_change(r) {
  merge(r, CHANGE);
  record[CHANGE].generation = 0; record[CHANGE].played = 0;
  EACH(w) { clear_row(CHANGE, w); clear_mark(CHANGE, w) }
}

inline find_first(r) {
  first = NOBODY;
  EACH(w) {
    if
    :: VISIBLE(r, w) && (first == NOBODY || STANDING(r, w) >= STANDING(r, first)) -> first = w
    :: else
    fi
  }
}

/* With room for one, a glance that is first comes with the latest real place. */
inline offer(r) {
  find_first(r);
  best = NOBODY;
  EACH(w) {
    offered[w] = VISIBLE(r, w) && (PLACES == VIEWINGS || w == first);
    if
    :: VISIBLE(r, w) && ROW(r, w).real && (best == NOBODY || RECENCY(r, w) >= RECENCY(r, best)) -> best = w
    :: else
    fi
  }
  offered[(first != NOBODY && !ROW(r, first).real -> best : NOBODY)] = 1
}

/* Hidden rows and glances go first, and of those the oldest. */
#define WORTH(r, v) ((BUG != CAP_THE_OLDEST && VISIBLE(r, v) && ROW(r, v).real) * 256 + ROW(r, v).time)
inline cap(r, saver) {
  offer(r);
  count = 0; victim = NOBODY;
  EACH(w) {
    count = count + (ROW(r, w).sequence != 0);
    if
    :: ROW(r, w).sequence != 0 && (!offered[w] || BUG == CAP_THE_OLDEST) && w != saver &&
       (victim == NOBODY || WORTH(r, w) < WORTH(r, victim)) -> victim = w
    :: else
    fi
  }
  if
  :: count <= ROWS || victim == NOBODY
  :: else ->
    if
    :: BUG == CAP_WITHOUT_A_MARK -> clear_row(r, victim); clear_mark(r, victim)
    :: else ->
      MARK(CHANGE, victim).frame = ROW(r, victim).frame;
      MARK(CHANGE, victim).time = MAX(ROW(r, victim).time, MARK(r, victim).time) + 1;
      MARK(CHANGE, victim).dropped = ROW(r, victim).sequence;
      MARK(CHANGE, victim).generation = ROW(r, victim).generation;
      MARK(CHANGE, victim).real = ROW(r, victim).real;
      apply_change(r)
    fi
  fi
}

#define S save[k]
#define ME save[k].viewing
#define NEW ROW(CHANGE, ME)
#define PLAYED_AFTER (S.claim -> (BUG == LEAD_BY_ARRIVAL -> S.came + 2 : S.played_until) : 0)
#define DATE (S.paused -> S.played_until : S.came)
#define IS_KNOWN(r) (ROW(r, ME).sequence != 0 || MARK(r, ME).time != 0)
#define IS_BARRED(r) (!IS_KNOWN(r) && S.pressed < record[r].generation && BUG != SAVE_AFTER_AN_ERASURE)
#define IS_LATE(r) (k < ROW(r, ME).sequence || (ROW(r, ME).sequence == 0 && k <= MARK(r, ME).dropped))

inline make_row(r, k) {
  source = NOBODY; after = 0;
  EACH(w) {
    after = MAX(after, ROW(r, w).time + 1);
    if
    :: (!listed || S.claim) && w != ME && S.from != 0 && ROW(r, w).frame == S.from &&
       (source == NOBODY || VISIBLE(r, w)) -> source = w
    :: else
    fi
  }
  NEW.sequence = k; NEW.frame = S.frame;
  NEW.real = S.real || (ROW(r, ME).sequence == 0 && MARK(r, ME).real) ||
             (BUG != FORGET_THE_SOURCES_PLAY &&
              (source != NOBODY -> ROW(r, source).real : S.from != 0 && !IS_KNOWN(r)));
  NEW.time = (S.paused -> S.played_until : MAX(S.came, after));
  NEW.renewed = (PLAYED_AFTER == ROW(r, ME).rank -> ROW(r, ME).renewed : MIN(PLAYED_AFTER, DATE));
  NEW.renewed = MAX(NEW.renewed, MARK(r, ME).time);
  NEW.time = MAX(NEW.time, MAX(NEW.renewed, record[r].generation + 1));
  if
  :: first == ME -> NEW.rank = MAX(1, MIN(PLAYED_AFTER, NEW.time))
  :: first != ME && (leads || source == first) ->
    after = (first == NOBODY -> 1 : ROW(r, first).time + 1);
    NEW.time = MAX(NEW.time, after);
    NEW.rank = MAX(after, MIN(PLAYED_AFTER, NEW.time));
    EACH(w) { NEW.rank = MAX(NEW.rank, (ROW(r, w).sequence != 0 -> ROW(r, w).rank + 1 : 0)) }
  :: else
  fi;
  if
  :: source != NOBODY && VISIBLE(r, source) ->
    MARK(CHANGE, source).frame = S.from;
    MARK(CHANGE, source).time = MAX(DATE, MAX(RENEWED(r, source), MARK(r, source).time) + 1);
    NEW.renewed = MAX(NEW.renewed, MARK(CHANGE, source).time);
    NEW.time = MAX(NEW.time, MAX(ROW(r, source).time + 1, NEW.renewed));
    MARK(CHANGE, source).generation = ROW(r, source).generation;
    MARK(CHANGE, source).real = ROW(r, source).real
  :: else
  fi;
  NEW.generation = MAX(MAX(S.pressed, record[r].generation), MARK(r, ME).generation)
}

inline accept(r, k) {
  find_first(r);
  listed = VISIBLE(r, ME);
  leads = first == NOBODY || ROW(r, first).restored || (first != ME && PLAYED_AFTER > ROW(r, first).time);
  if
  :: !leads && k == ROW(r, ME).sequence && (first != ME || PLAYED_AFTER <= ROW(r, ME).rank)
  :: else ->
    if
    :: !leads && !listed && MARK(r, ME).frame == S.frame && BUG != REVIVE_ON_A_RETRY ->
      ROW(r, ME).sequence = (ROW(r, ME).frame == S.frame -> k : ROW(r, ME).sequence)
    :: else -> make_row(r, k)
    fi
  fi;
  record[CHANGE].generation = record[r].generation; record[CHANGE].played = 1 << k;
  apply_change(r);
  cap(r, ME)
}

/* Whether the viewing of that save has played enough, or may be taken to have. */
#define IS_REAL(k) (save[k].real || save[save[k].source].real || save[save[save[k].source].source].real)
#define MAY_BE_REAL(k) (save[k].real || save[k].source != 0)
#define CONTINUES(k, v) (save[k].from == save[stored[v]].frame || \
                         (ROW(Q, v).sequence > stored[v] && save[k].from == ROW(Q, v).frame))
/* A replica that lags may bring back the place that was replaced, which then counts as another. */
#define IS_RIVAL(k, v) (k != save[stored[v]].source || (LAG && (ROW(Q, v).real || MARK(Q, v).real)))
#define MAY_PUSH_OUT(k, v) (PLACES < VIEWINGS && (!IS_REAL(stored[v]) || (MAY_BE_REAL(k) && IS_RIVAL(k, v))))

/* The rules, for what a quorum answers. */
inline judge() {
  offer(Q);
  assert((told & ~record[Q].played) == 0);
  EACH(v) {
    /* An acknowledged place is offered, unless a viewing continued from it or pushed it out. */
    count = (restored && PLACES < VIEWINGS);
    for (w : 1 .. SAVES) {
      count = count || (w <= saves && save[w].viewing != v && (CONTINUES(w, v) || MAY_PUSH_OUT(w, v)))
    }
    assert(stored[v] == 0 || count || (offered[v] && ROW(Q, v).sequence >= stored[v]));
    /* A real place is never a glance. */
    assert(stored[v] == 0 || !offered[v] || !IS_REAL(stored[v]) || ROW(Q, v).real);
    /* A place that was replaced stays so, until its viewing moves or presses Play. */
    assert(left[v] == 0 || !offered[v]);
    /* A place that was first is overtaken only by a viewing that has played since. */
    assert(first == v || !VISIBLE(Q, v) || led[v] <= save[last[first]].played_until);
    /* No restored place is above a live one. */
    assert(first == NOBODY || !ROW(Q, first).restored || !offered[v] || ROW(Q, v).restored);
    /* After an erasure, nothing tells of a viewing that has not pressed Play since. */
    assert(save[last[v]].pressed >= erased || (ROW(Q, v).sequence == 0 && MARK(Q, v).time == 0))
  }
  skip /* A d_step cannot end in a loop. */
}

/*
 * A replica that lags may have missed the leader's later saves, so only its claim then counts.
 * If the cap or an erasure also removes rows, or with a fourth save, no order is promised.
 */
inline acknowledge(k) {
  find_first(Q);
  told = told | (1 << k);
  stored[ME] = MAX(stored[ME], k);
  if
  :: first == ME && (!LAG || (S.claim && SAVES < 4 && ROWS == VIEWINGS && !ERASURE)) -> led[ME] = MAX(led[ME], S.played_until)
  :: else
  fi;
  EACH(v) {
    /* A replica that lags may also make a mark at an earlier frame, from which another continued. */
    count = 0;
    for (w : 1 .. SAVES) {
      count = count || (save[w].source != 0 && save[save[w].source].viewing == v && save[w].from != ROW(Q, v).frame)
    }
    if
    :: (!LAG || (!GLANCES && !sought_back && count == 0)) && stored[v] == last[v] && !save[last[v]].claim && ROW(Q, v).sequence != 0 && HIDES(Q, v) ->
      left[v] = stored[v]
    :: else
    fi
  }
}

#define ARRIVE(r, k) d_step { k <= saves && (r == Q || LAG) -> arrive(r, (k % (SAVES + 1))) }
inline arrive(r, k) {
  printf("save %d reaches record %d\n", k, r); /* For `pan -r`. */
  S.came = (S.came == 0 -> clock : S.came);
  if
  :: IS_BARRED(r) || (IS_LATE(r) && BUG != KEEP_THE_LAST_TO_ARRIVE)
  :: else ->
    accept(r, k);
    if
    :: r == Q -> acknowledge(k)
    :: else
    fi
  fi;
  judge()
}

/* A new viewing begins at a link, or continues from any place that is offered. */
inline send() {
  select (who : 0 .. (started < VIEWINGS - RESTORE -> started : started - 1));
  k = saves + 1;
  if
  :: who == started ->
    started++; S.claim = 1; S.pressed = clock + 1; S.frame = k;
    select (other : 0 .. VIEWINGS); skip;
    d_step {
      offer(Q);
      if
      :: other != NOBODY && offered[other] -> S.from = ROW(Q, other).frame; S.source = ROW(Q, other).sequence
      :: else
      fi;
      skip
    }
  :: else ->
    S.real = save[last[who]].real; S.source = save[last[who]].source; S.pressed = save[last[who]].pressed;
    S.from = (stored[who] == 0 -> save[last[who]].from : 0);
    if
    :: !save[last[who]].paused -> S.claim = (stored[who] == 0); S.frame = k
    :: PAUSES && save[last[who]].paused ->
      S.claim = (stored[who] == 0); S.frame = save[last[who]].frame; S.paused = 1;
      S.played_until = save[last[who]].played_until
    :: PAUSES || ERASURE -> S.claim = 1; S.pressed = clock + 1; S.frame = k
    :: PAUSES && previous[who] != 0 && !save[last[who]].paused ->
      S.frame = save[previous[who]].frame; sought_back = LAG
    fi
  fi;
  clock = clock + TICK;
  if
  :: S.paused
  :: else ->
    S.played_until = clock; left[who] = 0;
    if :: skip :: PAUSES -> S.paused = 1 fi;
    if :: GLANCES && k > 1 :: S.real = 1 fi
  fi;
  ME = who; previous[who] = last[who]; last[who] = k; saves = k;
  who = 0; other = 0; k = 0
}

init {
  byte who; byte other; byte k;
end:
  do
  :: atomic { saves < SAVES -> send() }
  :: ARRIVE(Q, 1) :: ARRIVE(Q, 2) :: ARRIVE(Q, 3) :: ARRIVE(Q, 4) :: ARRIVE(Q, 5)
#if LAG
  :: ARRIVE(L, 1) :: ARRIVE(L, 2) :: ARRIVE(L, 3) :: ARRIVE(L, 4) :: ARRIVE(L, 5)
  :: d_step { merge(Q, L); judge() }
  :: d_step { merge(L, Q); skip }
#endif
#if ERASURE
  :: d_step {
      erased == 0 && saves > 0 ->
      clock = clock + TICK; erased = clock; record[CHANGE].generation = clock; apply_change(Q);
      told = 0;
      EACH(v) { stored[v] = 0; led[v] = 0; left[v] = 0 }
      judge()
    }
#endif
#if RESTORE
  /* Its clocks were fast, and it is later than any erasure. */
  :: d_step {
      !restored && (erased != 0 || !ERASURE) ->
      restored = 1; save[0].pressed = erased;
      ROW(CHANGE, FOREIGN).sequence = SAVES + 1; ROW(CHANGE, FOREIGN).frame = SAVES + 1;
      ROW(CHANGE, FOREIGN).time = 200; ROW(CHANGE, FOREIGN).renewed = 200; ROW(CHANGE, FOREIGN).rank = 200;
      ROW(CHANGE, FOREIGN).generation = erased; ROW(CHANGE, FOREIGN).real = 1;
      ROW(CHANGE, FOREIGN).restored = 1;
      apply_change(Q); judge()
    }
#endif
  od
}
