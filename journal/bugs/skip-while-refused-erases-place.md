# A skip during a refused start erased the student's place

**State:** fixed

**Cost:** none

Found by an independent tester (a model). A laptop had a lecture open at 0:00 while the student got to 40:00 on a phone. A full cluster refused the laptop's Play, and the student pressed →. It then played from 0:05, and that was the only stored place.

**Cause.** A skip continues from a kept place, and its first save replaces that place. `Session.skipTo` took the step from where the screen stood at the press of Play, but the place from a list that the refusal had since refreshed.

**Fix.** The session remembers which kept place the screen stood at when Play was pressed, and a skip replaces only that. Any other stays on offer. The C++ player has no such mistake: it knows no list of places, and replaces only the one at which it was admitted.

**Test.** `web/test/session.test.ts`, "a skip while a start is refused keeps a place that the screen never stood at".
