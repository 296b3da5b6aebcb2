# No frame on the screen for 1.7 s when an edge froze during play from memory

**State:** fixed
**Cost:** one more request from a viewer whose request crossed a failure

Found by seed 711061 of the simulation, at 3915fcf.

**Cause.** A viewer who played from memory asked their frozen edge for a stream. The rival answered
`edge_full`, as a crowded edge does to one who has another edge to fall back on. The player then
waited the 2.8 s that it named, and its buffer ran out.

**Fix.** In both players, if such a first request is refused while the viewer's own edge is gone or
has left it unanswered, it is asked again after one request gap, with `after_failure`.

**Test.** The scenario "one who plays from memory and finds their edge frozen does not wait a
newcomer's time", which failed in both players before the fix. The seed passes on 3915fcf with the fix
alone.

**Wrong turn.** Asking only whether the edge was doubted mended seed 703366 but not this one: the
refusal can come before the doubt.
