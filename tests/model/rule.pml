/* Part of places.pml. It follows record.cpp, offers.cpp and update.cpp in src/protocol/positions. */

/* There is no row without a sequence. */
typedef Row {
  byte sequence; byte frame; byte time; byte rank; byte generation; byte written; byte since;
  byte left; bit real; bit paused; bit pushed_out; bit restored
};
/* `play` is the generation of what the save played. */
typedef Record { Row row[VIEWINGS]; byte generation; byte floor; byte play };

/* The store has the copies of each row that no other covers, and what each save played. */
#define COPIES 4
Row copies[VIEWINGS * COPIES]; byte generation; byte lowest; byte claimed; byte play[SAVES + 1];
#define COPY(v, c) copies[(v) * COPIES + (c)]
Record write[SAVES + 1];

/* What a read shows, what an edge makes of it, and a copy on its way into the store. */
#define SEEN 0
#define NEXT 1
hidden Record record[2];
#define ROW(r, v) record[r].row[v]
hidden Row nothing; hidden Row own;

hidden byte v; hidden byte w; hidden byte c; hidden byte d; hidden byte count; hidden byte first;
hidden byte newest; hidden byte loser; hidden byte weakest; hidden byte weakness; hidden byte room;
hidden byte written; hidden byte source; hidden byte overtakes; hidden byte leader;
hidden byte refused; hidden byte held; hidden byte improves; hidden byte earlier;
hidden byte announces;
hidden byte offered[VIEWINGS + 1]; hidden byte offered_before[VIEWINGS + 1];

inline copy(to, other) {
  to.sequence = other.sequence; to.frame = other.frame; to.time = other.time; to.rank = other.rank;
  to.generation = other.generation; to.written = other.written; to.since = other.since;
  to.left = other.left; to.real = other.real; to.paused = other.paused;
  to.pushed_out = other.pushed_out; to.restored = other.restored
}

inline clear(k) {
  EACH(v) { copy(write[k].row[v], nothing) }
  write[k].generation = 0; write[k].floor = 0; write[k].play = 0
}

inline keep(k) {
  EACH(v) { copy(write[k].row[v], ROW(NEXT, v)) }
  write[k].generation = record[NEXT].generation; write[k].floor = record[NEXT].floor;
  write[k].play = record[NEXT].play
}

/* Merging. */

#define VERSION(a) (((a.sequence * 256 + a.time) * 256 + a.written) * 2 + a.pushed_out)
#define COVERS(a, b) (VERSION(a) >= VERSION(b) && a.rank >= b.rank && a.generation >= b.generation && \
  a.real >= b.real && a.written >= b.written && a.since >= b.since && a.left >= b.left)
#define OUTLASTS(a, by) (a.generation >= generation && MAX(a.written, a.generation) >= by)

inline add_copy(x, one) {
  room = (one.sequence != 0 && OUTLASTS(one, lowest));
  for (c : 0 .. COPIES - 1) {
    room = room && (BUG == KEEP_THE_LAST_TO_ARRIVE || !COVERS(COPY(x, c), one))
  }
  /* Those that stay close up. */
  d = 0;
  for (c : 0 .. COPIES - 1) {
    copy(own, COPY(x, c)); copy(COPY(x, c), nothing);
    if
    :: own.sequence != 0 && OUTLASTS(own, earlier) &&
       !(room && (BUG == KEEP_THE_LAST_TO_ARRIVE || COVERS(one, own))) -> copy(COPY(x, d), own); d++
    :: else
    fi
  }
  if
  :: room -> assert(d < COPIES); copy(COPY(x, d), one)
  :: else
  fi
}

inline merge_record(other) {
  RAISE(generation, other.generation);
  earlier = MAX(lowest, other.floor);
  lowest = (BUG == CAP_WITHOUT_A_FLOOR || earlier <= generation -> 0 : earlier);
  EACH(v) { add_copy(v, other.row[v]) }
}

inline merge(k) {
  merge_record(write[k]);
  EACH_SAVE(c) { play[c] = (BUG == KEEP_ONLY_THE_LAST_PLAY -> 0 : play[c]) }
  RAISE(play[k], write[k].play)
}

inline erase() {
  look(); record[SEEN].generation = clock; merge_record(record[SEEN])
}

/* What two copies say together, where `other` does not precede `one`. */
inline join(one, other) {
  one.since = MAX(MAX(one.since, other.since),
                  (one.sequence != 0 && one.sequence < other.sequence && one.frame != other.frame &&
                   BUG != HIDE_A_PLACE_THAT_HAS_MOVED -> one.sequence + 1 : 0));
  one.sequence = other.sequence; one.frame = other.frame; one.time = other.time;
  one.paused = other.paused; one.pushed_out = other.pushed_out; one.restored = other.restored;
  RAISE(one.rank, other.rank); RAISE(one.generation, other.generation); RAISE(one.left, other.left);
  RAISE(one.written, other.written); one.real = one.real | other.real
}

inline look() {
  record[SEEN].generation = generation; record[SEEN].floor = lowest;
  EACH(v) {
    copy(ROW(SEEN, v), nothing); room = 0;
    do
    :: d = COPIES;
      for (c : 0 .. COPIES - 1) {
        if
        :: COPY(v, c).sequence != 0 && !((room >> c) & 1) &&
           (d == COPIES || VERSION(COPY(v, c)) < VERSION(COPY(v, d % COPIES))) -> d = c
        :: else
        fi
      }
      if
      :: d == COPIES -> break
      :: else -> join(ROW(SEEN, v), COPY(v, d)); room = room | (1 << d)
      fi
    od
  }
}

/* Offering. */

#define VISIBLE(r, v) (ROW(r, v).sequence != 0 && ROW(r, v).since >= ROW(r, v).left)
#define LIVE(r, v) (!ROW(r, v).restored || BUG == RANK_A_RESTORED_ROW)
#define STANDING(r, v) (LIVE(r, v) * 256 + ROW(r, v).rank)
#define RECENCY(r, v) (((LIVE(r, v) * 256 + ROW(r, v).time) * 256 + ROW(r, v).rank) * 8 + v)
#define IS_REAL_OFFER(r, v) (offered[v] && ROW(r, v).real)

inline find_first(r) {
  first = NOBODY;
  EACH(w) {
    offered[w] = VISIBLE(r, w);
    if
    :: offered[w] && (first == NOBODY || STANDING(r, w) >= STANDING(r, first)) -> first = w
    :: else
    fi
  }
}

/* The latest behind the first place, of the real ones or of all. */
inline find_newest(r, only_real) {
  newest = NOBODY;
  EACH(w) {
    if
    :: offered[w] && w != first && (ROW(r, w).real || !only_real) &&
       (newest == NOBODY || RECENCY(r, w) > RECENCY(r, newest)) -> newest = w
    :: else
    fi
  }
}

inline make_room_for_real_places(r) {
  find_newest(r, 1);
  do
  :: count = 0; loser = NOBODY;
    EACH(v) {
      count = count + IS_REAL_OFFER(r, v); weakness = 0;
      EACH(w) { weakness = weakness + (IS_REAL_OFFER(r, w) && browser[w] == browser[v]) }
      if
      :: v == first -> weakness = 0
      :: v != first && ROW(r, v).pushed_out -> weakness = VIEWINGS + 1
      :: v != first && !ROW(r, v).pushed_out && v == newest && !ROW(r, v).restored &&
         ROW(r, v).time > ROW(r, first).rank -> weakness = 0
      :: else -> weakness = (BUG == PUSH_OUT_THE_OLDEST -> 1 : weakness)
      fi;
      if
      :: IS_REAL_OFFER(r, v) && v != first &&
         (loser == NOBODY || weakness > weakest || (weakness == weakest && RECENCY(r, v) < RECENCY(r, loser))) ->
        loser = v; weakest = weakness
      :: else
      fi
    }
    if
    :: count > PLACES -> offered[loser] = 0
    :: else -> break
    fi
  od
}

inline make_room_for_glances(r) {
  find_newest(r, 0);
  newest = (newest != NOBODY && ROW(r, first).real && RECENCY(r, newest) > RECENCY(r, first) -> newest : NOBODY);
  do
  :: count = 0; loser = NOBODY;
    EACH(v) {
      count = count + offered[v];
      if
      :: offered[v] && !ROW(r, v).real && v != first && v != newest &&
         (loser == NOBODY || RECENCY(r, v) < RECENCY(r, loser)) -> loser = v
      :: else
      fi
    }
    if
    :: count > PLACES && loser != NOBODY -> offered[loser] = 0
    :: else -> break
    fi
  od
}

inline offer(r) {
  find_first(r);
#if PLACES < VIEWINGS
  make_room_for_real_places(r); make_room_for_glances(r)
#endif
}

/* Deciding. */

#define NEW ROW(NEXT, ME)
#define FIRST ROW(NEXT, first)
#define OWN ROW(SEEN, ME)
#define PLAYED_AFTER (S.entitled -> (BUG == LEAD_BY_ARRIVAL -> clock + 1 : S.played_until) : 0)
#define REPEATS (OWN.sequence == k)
#define REPEATS_PAUSE(a) (a.frame == S.frame && a.paused && S.paused && PLAYED_AFTER <= a.time)
#define MAY_RENEW (OWN.frame == S.frame && !REPEATS_PAUSE(OWN))
#define IS_CLAIM (S.entitled && !S.paused)
#define PRESSED_LATER(a) (a.generation > MAX(S.pressed, generation))
#define GIVES_WAY(a) (IS_CLAIM && !a.paused && !a.restored && PRESSED_LATER(a))

inline note_pushed_out() {
  offer(NEXT);
  EACH(v) {
    if
    :: VISIBLE(NEXT, v) && ROW(NEXT, v).pushed_out != (ROW(NEXT, v).real && !offered[v]) &&
       BUG != FORGET_WHO_WAS_PUSHED_OUT ->
      ROW(NEXT, v).pushed_out = !ROW(NEXT, v).pushed_out; ROW(NEXT, v).written = written
    :: else
    fi
  }
}

/* Takes `one` from what was known of it to what the save makes of it. */
inline move(one, k) {
  copy(own, nothing);
  own.sequence = k; own.frame = S.frame; own.generation = S.pressed; own.written = written;
  own.real = S.real; own.paused = S.paused;
  own.time = (REPEATS_PAUSE(one) -> one.time : MAX(S.played_until, one.time));
  own.pushed_out = (one.frame == S.frame && one.pushed_out);
  own.since = (BUG == REVIVE_ON_A_RETRY -> k : 0);
  join(one, own)
}

inline own_change(k, one, had_led) {
  written = MAX(S.sent, one.written + 1);
  copy(write[k].row[ME], one); move(write[k].row[ME], k);
  /* The epoch that the player has kept is no later than its press. */
  RAISE(write[k].row[ME].rank, (had_led && BUG != KEEP_THE_RANK_OF_THE_PRESS -> one.time : 0));
  write[k].play = write[k].row[ME].generation
}

inline continue_from(k) {
  EACH(v) {
    if
    :: v != ME && S.from != 0 && ROW(NEXT, v).frame == S.from -> source = v
    :: else
    fi
  }
  NEW.real = NEW.real || (BUG == PRESUME_ALL_PLAY && S.from != 0) ||
             (source == NOBODY -> OWN.sequence == 0 && S.from != 0
                                : ROW(NEXT, source).real && BUG != FORGET_THE_SOURCES_PLAY);
  if
  :: source != NOBODY && VISIBLE(NEXT, source) ->
    ROW(NEXT, source).left = ROW(NEXT, source).sequence + 1; ROW(NEXT, source).written = written;
    RAISE(NEW.time, (ROW(NEXT, source).restored -> 0 : ROW(NEXT, source).time + 1));
    NEW.since = (MAY_RENEW -> k : NEW.since)
  :: else -> source = NOBODY
  fi
}

inline lead(k) {
  earlier = (leader == NOBODY || ROW(SEEN, leader).restored -> 1 : ROW(SEEN, leader).time + 1);
  RAISE(NEW.time, earlier);
  RAISE(NEW.rank, (PLAYED_AFTER != 0 -> MIN(MAX(PLAYED_AFTER, earlier), NEW.time) : NEW.time));
  EACH(v) { RAISE(NEW.rank, (v != ME && !ROW(NEXT, v).restored -> ROW(NEXT, v).rank + 1 : 0)) }
}

inline stay_first(k) {
  RAISE(NEW.rank, (BUG == KEEP_THE_RANK_OF_THE_PRESS || (REPEATS && S.entitled) -> 0 : OWN.time));
  RAISE(NEW.rank, MIN(PLAYED_AFTER, NEW.time));
  EACH(v) {
    RAISE(NEW.rank, (REPEATS && IS_CLAIM && v != ME && !ROW(NEXT, v).restored && !PRESSED_LATER(ROW(NEXT, v))
                     -> ROW(NEXT, v).time + 1 : 0))
  }
  RAISE(NEW.time, (REPEATS && IS_CLAIM -> NEW.rank : 0))
}

inline save_row(k) {
  find_first(NEXT); leader = first; source = NOBODY;
  overtakes = leader != ME && (leader == NOBODY || (PLAYED_AFTER > FIRST.time && !GIVES_WAY(FIRST)));
  move(NEW, k);
  RAISE(NEW.generation, generation);
  if
  :: OWN.sequence == 0 && !overtakes && NEW.time < lowest ->
    NEW.pushed_out = 1; NEW.left = (!S.paused || (S.stored_before && !S.entitled) -> k + 1 : 0)
  :: else
  fi;
  NEW.real = NEW.real || (OWN.sequence == 0 && lowest != 0 && S.stored_before);
  NEW.since = (!REPEATS && overtakes && MAY_RENEW -> k : NEW.since);
  NEW.pushed_out = NEW.pushed_out && !overtakes;
  if
  :: VISIBLE(NEXT, ME) ->
    if :: !REPEATS -> continue_from(k) :: else fi;
    if
    :: leader == ME -> stay_first(k)
    :: leader != ME && (overtakes || ROW(NEXT, leader).restored || source == leader) -> lead(k)
    :: else
    fi
  :: else
  fi;
  RAISE(written, NEW.time); NEW.written = written
}

/* The real cap takes only rows that half its room of others follow. Here one other must. */
inline cap() {
  offer(NEXT); count = 0; loser = NOBODY;
  EACH(v) {
    count = count + (ROW(NEXT, v).sequence != 0);
    if
    :: ROW(NEXT, v).sequence != 0 && (!offered[v] || BUG == CAP_WHAT_IS_OFFERED) &&
       (loser == NOBODY || ROW(NEXT, v).written < ROW(NEXT, loser).written) -> loser = v
    :: else
    fi
  }
  room = 0;
  EACH(v) { room = room || (loser != NOBODY && ROW(SEEN, v).written > ROW(NEXT, loser).written) }
  if
  :: count > ROWS && room ->
    record[NEXT].floor = ROW(NEXT, loser).written + 1;
    EACH(v) {
      if
      :: ROW(NEXT, v).written >= record[NEXT].floor
      :: ROW(NEXT, v).written < record[NEXT].floor && offered[v] && BUG != CAP_WHAT_IS_OFFERED ->
        ROW(NEXT, v).written = written
      :: else -> copy(ROW(NEXT, v), nothing)
      fi
    }
  :: else
  fi
}

inline take_up_the_read(since) {
  written = MAX(since, MAX(MAX(generation, claimed), lowest) + 1);
  EACH(v) {
    copy(ROW(NEXT, v), ROW(SEEN, v));
    RAISE(written, (ROW(SEEN, v).restored -> 0 : ROW(SEEN, v).time) + 1);
    RAISE(written, ROW(SEEN, v).written + 1)
  }
  record[NEXT].generation = generation; record[NEXT].floor = lowest
}

inline decide(k) {
  take_up_the_read(S.sent);
  refused = OWN.sequence == 0 && S.pressed < generation && BUG != SAVE_AFTER_AN_ERASURE;
  note_pushed_out(); written++;
  if
  :: OWN.sequence <= k -> save_row(k); record[NEXT].play = NEW.generation
  :: else ->
    record[NEXT].play = (S.pressed >= generation -> S.pressed : 0);
    NEW.real = NEW.real || (S.real && S.pressed >= generation)
  fi;
  note_pushed_out();
#if ROWS < VIEWINGS
  cap()
#endif
}

/* Whoever takes the lead from a device that may be playing says so first. */
inline announce() {
  find_first(SEEN); leader = first; find_first(NEXT);
  announces = leader != NOBODY && !ROW(SEEN, leader).paused && !ROW(SEEN, leader).restored &&
              first != NOBODY && first != leader && FIRST.rank > MAX(claimed, generation);
  RAISE(claimed, (announces -> FIRST.rank : 0))
}

/* A cap that is under way may take a row that others follow. */
inline check_that_it_holds(k) {
  look(); held = OWN.sequence >= k;
#if ROWS < VIEWINGS
  written = 0;
  for (c : 0 .. COPIES - 1) { RAISE(written, (COPY(ME, c).sequence == k -> COPY(ME, c).written : 0)) }
  EACH(v) { held = held && (OWN.sequence > k || ROW(SEEN, v).written <= written) }
#endif
}

/* Whether what was decided of an answer is worth another write. */
#define STATE(r, v) (ROW(r, v).time * 8 + VISIBLE(r, v) * 4 + ROW(r, v).pushed_out * 2 + ROW(r, v).real)
inline compare(k) {
  offer(SEEN); leader = first;
  EACH(v) { offered_before[v] = offered[v] }
  offer(NEXT);
  improves = first != leader || (record[NEXT].play > play[k]); earlier = claimed;
  EACH(v) {
    improves = improves || offered[v] != offered_before[v] ||
               (ROW(NEXT, v).sequence != 0 && STATE(NEXT, v) != STATE(SEEN, v));
    RAISE(earlier, (v != ME && IS_CLAIM && !ROW(SEEN, v).restored -> ROW(SEEN, v).time + 1 : 0))
  }
  improves = improves || (leader == ME && OWN.rank < earlier && NEW.rank > OWN.rank)
}

inline restore() {
  look(); take_up_the_read(0);
  ROW(NEXT, FOREIGN).sequence = SAVES + 1; ROW(NEXT, FOREIGN).frame = SAVES + 1;
  ROW(NEXT, FOREIGN).time = 250; ROW(NEXT, FOREIGN).rank = 250; ROW(NEXT, FOREIGN).written = written;
  ROW(NEXT, FOREIGN).generation = generation; ROW(NEXT, FOREIGN).real = 1;
  ROW(NEXT, FOREIGN).restored = 1; ROW(NEXT, FOREIGN).pushed_out = 1;
  note_pushed_out(); merge_record(record[NEXT])
}
