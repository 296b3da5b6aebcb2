/*
 * Which of too many places are offered (docs/positions.md). It follows `with_turns` and
 * `make_room_for_real_places` in src/protocol/positions/offers.cpp. rows.pml has the rest of the rule.
 *
 * Each viewing saves once and goes first, in any browser, at a link or from an offered place. The
 * record `Q` is the quorum's, which a save may miss. `L` lags: a save reaches it at any time or
 * never, and either record may be merged into the other.
 */

#ifndef VIEWINGS
#define VIEWINGS 5
#endif
#ifndef LAG
#define LAG 0
#endif
#define PLACES 3
#define BROWSERS 3

#define NO_BUG 0
#define FORGET_WHO_WAS_PUSHED_OUT 1
#define HIDE_WHO_WAS_PUSHED_OUT 2
#define KEEP_OLD_NOTES 3
#define TRUST_ANY_NOTE 4
#ifndef BUG
#define BUG NO_BUG
#endif

#define Q 0
#define L 1
#define NOBODY VIEWINGS
#define EACH(v) for (v : 0 .. VIEWINGS - 1)
#define BIT(v) (1 << (v))
#define HAS(set, v) (((set) >> (v)) & 1)

/* A set of viewings has a bit for each. A later viewing has a higher number. */
typedef Record { byte rows; byte marks; byte turns[VIEWINGS]; byte crowd[VIEWINGS] };
Record record[2];
byte browser[VIEWINGS]; byte source[VIEWINGS]; byte started; byte browsers;

hidden byte v; hidden byte w; hidden byte count; hidden byte loser; hidden byte weakness;
hidden byte weakest; hidden byte offered; hidden byte before; hidden byte expected;
hidden byte places; hidden byte others; hidden byte notes_hold;

#define VISIBLE(r) (record[r].rows & ~record[r].marks)
#define NOTE(r, v) (record[r].turns[v] * 256 + record[r].crowd[v])
#define PUSHED_OUT(r, v) (record[r].turns[v] % 2 == 1 && BUG != FORGET_WHO_WAS_PUSHED_OUT)

inline count_in(set) {
  count = 0;
  EACH(v) { count = count + HAS(set, v) }
}

/* Takes from `offered` until few enough are left. The first place stays. */
inline make_room(r, by_notes) {
  count_in(offered);
  do
  :: count > PLACES ->
    weakest = 0;
    EACH(v) {
      weakness = (by_notes && PUSHED_OUT(r, v)) * VIEWINGS;
      EACH(w) { weakness = weakness + (HAS(offered, w) && browser[w] == browser[v]) }
      if
      :: HAS(offered, v) && (offered >> v) > 1 && weakness > weakest -> weakest = weakness; loser = v
      :: else
      fi
    }
    offered = offered & ~BIT(loser); count--
  :: else -> break
  od
}

inline offer(r, trusted) {
  offered = VISIBLE(r); others = offered; notes_hold = 1;
  EACH(v) { others = others & ~(PUSHED_OUT(r, v) << v) }
  EACH(v) { notes_hold = notes_hold && (!HAS(offered & ~others, v) || record[r].crowd[v] == others) }
  make_room(r, (notes_hold || trusted || BUG == TRUST_ANY_NOTE))
}

inline take_turns(r, trusted) {
  offer(r, trusted);
  EACH(v) {
    if
    :: HAS(VISIBLE(r), v) && HAS(offered, v) == record[r].turns[v] % 2 &&
       (BUG != KEEP_OLD_NOTES || !HAS(offered, v)) ->
      record[r].turns[v]++; record[r].crowd[v] = (HAS(offered, v) -> 0 : offered);
      record[r].marks = record[r].marks | (BUG == HIDE_WHO_WAS_PUSHED_OUT -> BIT(v) : 0)
    :: HAS(VISIBLE(r) & ~offered, v) && PUSHED_OUT(r, v) && record[r].crowd[v] != offered ->
      record[r].turns[v] = record[r].turns[v] + 2; record[r].crowd[v] = offered
    :: else
    fi
  }
}

inline accept(r, k) {
  take_turns(r, 0);
  record[r].rows = record[r].rows | BIT(k);
  record[r].marks = record[r].marks | (record[r].rows & BIT(source[k]));
  take_turns(r, 1)
}

inline merge(to, other) {
  record[to].rows = record[to].rows | record[other].rows;
  record[to].marks = record[to].marks | record[other].marks;
  EACH(v) {
    if
    :: NOTE(other, v) > NOTE(to, v) ->
      record[to].turns[v] = record[other].turns[v]; record[to].crowd[v] = record[other].crowd[v]
    :: else
    fi
  }
}

/*
 * A replica that lags never leaves the student with fewer places. If it changes the offers, they are
 * the plain rule's, or places that it has itself.
 */
inline merge_into_quorum() {
  offer(Q, 0); before = offered; count_in(offered); places = count;
  merge(Q, L);
  offered = VISIBLE(Q); make_room(Q, 0); expected = offered;
  offer(Q, 0); count_in(offered);
  assert(count >= places);
  assert(offered == before || offered == expected || (offered & ~VISIBLE(L)) == 0)
}

/* A save changes the offers by the rule alone, as if there were no others. */
inline save() {
  offer(Q, 0);
  source[started] = (HAS(offered, other) -> other : NOBODY);
  browser[started] = where;
  browsers = (where == browsers && where < BROWSERS - 1 -> where + 1 : browsers);
  offered = (offered | BIT(started)) & ~BIT(source[started]);
  make_room(Q, 0);
  expected = offered;
  if
  :: strays
  :: else -> accept(Q, started); offer(Q, 0); assert(offered == expected)
  fi;
  started++; strays = 0; where = 0; other = 0
}

#define ARRIVE(k) d_step { k < started && !HAS(record[L].rows, k) -> accept(L, (k % VIEWINGS)); skip }

init {
  byte where; byte other; bit strays;
end:
  do
  :: atomic {
      started < VIEWINGS ->
      select (where : 0 .. browsers); select (other : 0 .. started); select (strays : 0 .. LAG); skip;
      d_step { save() }
    }
#if LAG
  :: ARRIVE(0) :: ARRIVE(1) :: ARRIVE(2) :: ARRIVE(3) :: ARRIVE(4) :: ARRIVE(5)
  :: d_step { merge_into_quorum() }
  :: d_step { merge(L, Q); skip }
#endif
  od
}
