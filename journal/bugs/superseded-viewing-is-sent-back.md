# A superseded viewing was sent back

**State:** fixed
**Cost:** none

An independent tester (a model) showed it. Its edge died with no quorum. In `moved-superseded-viewing-is-sent-back` its stream server died after it had changed edges.

**Cause.** The web player recovered with a save, and both players obeyed an edge that did not know.

**Fix.** It recovers with no save, and answers `rewound` by recovering from where it is.

**Test.** "a superseded viewing recovers with no save, and goes on whatever an edge says" in `tests/scenarios/places.txt`, which both players run.
