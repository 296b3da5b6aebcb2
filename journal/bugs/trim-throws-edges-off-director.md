# After a trim, the director dropped an edge's link again and again

**State:** fixed

**Cost:** while two recordings of a lecture play on an edge, the director places bands by the busier one

An independent tester (a model) trimmed a lecture while 20 students played it from their buffers. The edge lost its director 12 times in 30 s, and once left the map.

**Cause.** A report tallied both recordings' streams under one length. The director refuses a phase beyond it.

**Fix.** Each length has a tally of its own, and the busier is reported.

**Test.** `LoadReport.TellsOfTheBusierRecordingOfALectureThatWasJustTrimmed` fails without the fix.
