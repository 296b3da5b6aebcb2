# A seek in a pause put an outage's sitting behind an older place

**State:** fixed
**Cost:** none

An independent tester (a model) found it. While the store was frozen, a student played from a link, paused, and went back 5 s. Both places were kept, but "continue" began at the old one.

**Cause.** [The fix that gave pauses an age](earlier-pause-overtakes-later-device.md) dropped it at a seek. The save then had neither a claim nor an age.

**Fix.** Both players keep the age through a seek until a save of the sitting is stored.

**Test.** "a seek in a pause keeps its age while nothing of the sitting is stored" in `tests/scenarios/places.txt`.
