/* Part of places.pml. It goes by the saves, their answers, and what a read would offer. */

byte stored[VIEWINGS];   /* The latest save that was acknowledged or offered. */
byte shown[VIEWINGS];    /* The one that is offered now, */
bit shown_real[VIEWINGS]; /* and whether as no glance. */
byte out[VIEWINGS];      /* Its place was pushed out by the rule at this save, and has not returned. */
byte replaced[VIEWINGS]; /* At this frame. It has not played since. */
byte bar[VIEWINGS];      /* It may be first only if it has played since. */
byte led[VIEWINGS];      /* Until when it had played, by its latest save that was first. */
byte told;               /* The acknowledged saves, as bits. */
byte erased;             /* When. */

hidden byte crossing; /* The write in hand chose among places that have changed since. */
hidden byte j; hidden byte is_kept; hidden byte reals; hidden byte newcomers; hidden byte crowd;

#define OFFER(v) save[ROW(SEEN, v).sequence]
#define IS_REAL(k) (save[k].real || save[save[k].source].real || save[save[save[k].source].source].real)
#define SOURCE_OF(v) save[OFFER(v).source].viewing
#define REPLACES(v) (OFFER(v).source != 0 && shown[SOURCE_OF(v)] == OFFER(v).source && \
                     shown_real[SOURCE_OF(v)] && !offered[SOURCE_OF(v)])
#define IS_FOREIGN(v) (RESTORE && v == FOREIGN)

inline forget_what_was_promised() {
  told = 0;
  EACH(v) { stored[v] = 0; shown[v] = 0; shown_real[v] = 0; out[v] = 0; replaced[v] = 0; bar[v] = 0; led[v] = 0 }
}

/*
 * A write that was decided before a save of an earlier press, and is still on its way, has crossed that save.
 * It must still have played after the one before, if the edge knew of that, and unless it is
 * the second write of a save that had crossed that one too. Any order is right if three cross.
 */
#define THREE 9
inline acknowledge(k) {
  told = told | (1 << k);
  RAISE(stored[ME], k);
  EACH(v) {
    count = 0;
    EACH_SAVE(j) { RAISE(count, (save[j].viewing == v && save[j].state == WRITING -> 1 + save[j].rewrites : 0)) }
    EACH_SAVE(j) {
      count = (count && j > last[v] && j <= saves && save[j].viewing != ME -> THREE : count)
    }
    RAISE(bar[v], (count == THREE || first != ME || v == ME -> 0 : (count && (!S.entitled || save[last[v]].pressed > S.pressed)
                                                  -> (S.unread || count > 1 -> 0 : MIN(led[ME], S.played_until)) : S.played_until)))
  }
  RAISE(led[ME], (first == ME -> S.played_until : 0))
}

/* Only a newcomer pushes out a real place, and then the browser with the most loses its oldest. */
inline judge_pushing_out(x) {
  count = 0; reals = 0; newcomers = 0; crowd = 1;
  EACH(w) {
    count = count + offered[w]; reals = reals + IS_REAL_OFFER(SEEN, w);
    crowd = crowd + (IS_REAL_OFFER(SEEN, w) && browser[w] == browser[x]);
    newcomers = newcomers + (IS_REAL_OFFER(SEEN, w) && !shown_real[w] && !IS_FOREIGN(w) && !REPLACES(w) &&
                             (w == first || out[w] == 0 || save[out[w]].played_until < OFFER(w).played_until))
  }
  if
  :: !IS_REAL(stored[x]) && !shown_real[x] -> assert(count >= PLACES)
  :: else ->
    assert(reals == PLACES && (newcomers > 0 || !shown_real[x] || crossing));
    EACH(v) {
      count = (browser[v] == browser[x]);
      EACH(w) { count = count + (IS_REAL_OFFER(SEEN, w) && browser[w] == browser[v]) }
      assert(crossing || newcomers != 1 || !shown_real[x] || !IS_REAL_OFFER(SEEN, v) || !shown_real[v] || v == first ||
             IS_FOREIGN(v) || count < crowd ||
             (count == crowd && OFFER(v).played_until >= save[stored[x]].played_until) ||
             OFFER(v).played_until > OFFER(first).pressed)
    }
  fi;
  out[x] = stored[x]
}

inline judge_kept() {
  EACH(loser) {
    is_kept = stored[loser] == 0 || out[loser] >= stored[loser];
    EACH_SAVE(j) {
      EACH_SAVE(c) {
        is_kept = is_kept || (save[j].from == save[c].frame && save[j].viewing != loser &&
                              save[c].viewing == loser && c >= stored[loser] && c <= saves)
      }
    }
    if
    :: offered[loser] ->
      assert(ROW(SEEN, loser).sequence >= stored[loser] || ROW(SEEN, loser).frame == save[stored[loser]].frame)
    :: !offered[loser] && !is_kept -> judge_pushing_out(loser)
    :: else
    fi
  }
}

inline judge() {
  look(); offer(SEEN);
  judge_kept();
  EACH_SAVE(j) { assert(!((told >> j) & 1) || save[j].pressed < erased || play[j] >= MAX(generation, 1)) }
  EACH(v) {
    j = OFFER(v).source;
    if
    :: offered[v] && !IS_FOREIGN(v) ->
      /* A place that was replaced stays so, until its viewing plays. */
      assert(replaced[v] != ROW(SEEN, v).frame);
      /* It is a glance if and only if it played little, unless its source moved on or went. */
      assert(ROW(SEEN, v).real || !(shown_real[v] || (IS_REAL(ROW(SEEN, v).sequence) && erased == 0)));
      assert(!ROW(SEEN, v).real || shown_real[v] || IS_REAL(last[v]) || erased != 0 || lowest != 0 ||
             (j != 0 && (save[last[save[j].viewing]].frame != save[j].frame || save[j].source != 0 ||
                         IS_REAL(last[save[j].viewing]) || SEEKS)));
      /* No restored place is above a live one. */
      assert(!IS_FOREIGN(first));
      RAISE(stored[v], ROW(SEEN, v).sequence); out[v] = 0;
      if
      :: OFFER(v).from != 0 && j <= SAVES && save[j].pressed >= erased &&
         save[last[save[j].viewing]].played_until == save[j].played_until ->
        replaced[save[j].viewing] = save[j].frame; assert(!offered[save[j].viewing])
      :: else
      fi
    :: else
    fi;
    shown[v] = (offered[v] -> ROW(SEEN, v).sequence : 0);
    shown_real[v] = IS_REAL_OFFER(SEEN, v);
    /* After an erasure, nothing tells of a viewing that has not pressed Play since. */
    assert(IS_FOREIGN(v) || save[last[v]].pressed >= erased || ROW(SEEN, v).sequence == 0)
  }
  /* A place that was first is overtaken only by one that has played since, or continued from it. */
  if
  :: first != NOBODY && !IS_FOREIGN(first) ->
    j = save[last[first]].source;
    assert(save[last[first]].played_until >= bar[first] ||
           (SEEKS && j != 0 && !offered[save[j].viewing]));
    /* If that was a tie, others need only beat its winner. */
    EACH(v) { bar[v] = MIN(bar[v], save[last[first]].played_until) }
  :: else
  fi;
  crossing = 0
}
