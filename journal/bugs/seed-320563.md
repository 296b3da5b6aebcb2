# A victim who booked from the buffer was counted as not recovering

**State:** fixed
**Cost:** none

Seeds 320563, 325864 and 329305 found it: "no frame for" 3.1 to 5.0 s after an edge's failure. Once the action was admitted, the screens played on with no gap over 54 ms.

**Cause.** A seek or a change of speed that is booked takes the place of a recovery, and is owed no frame until the buffer runs low. After any other action that the buffer absorbs, the C++ player reports that it no longer awaits the lost stream. After a booking it did not, so the checker went on waiting.

**Fix.** It reports that after a booking too. Nothing that it sends has changed.

**Test.** `Coincidences.AVictimWhoSpeedsUpFromTheBufferPlaysOn`.
