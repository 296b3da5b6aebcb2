# No frame for 5.4 s after an edge was cut off inwards

**State:** fixed
**Cost:** one more request from a viewer whose request crossed a failure

Found by seed 713866 of the simulation, at 3915fcf.

**Cause.** The viewer resumed before the player had noticed the failure, so the request lacked
`after_failure`. The other edge refused it, and the player waited a newcomer's time and asked in the
same way again.

**Fix.** In both players, a refused action with nothing to fall back on becomes a victim's if the feed
has failed since it was asked, and is asked again after one request gap. This happens once.

**Test.** The scenario "a resume that was asked before the failure showed is asked again as a
victim's". The seed passes on 3915fcf with the fix alone.

**Wrong turns.** A wait of zero failed the checker's rule that a refusal names a time to retry. The
first scenario lacked `a shares`, so the viewer was not a victim, and it failed with the fix too.
