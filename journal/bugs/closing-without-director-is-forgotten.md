# A lecture that was hidden while no director ran played after a restore

**State:** fixed

**Cost:** none

An independent tester (a model) found it. The edge had read the closing and refused students for 20 s. After an orderly stop and a restore, it had forgotten.

**Cause.** A node wrote its memory only after a director's message or a taken id.

**Fix.** It consults its library at each poll, and writes its memory when that shows a new closing, removal or id. It does so only for a library that some director has gone by.

**Tests.** `EditionsTest.AClosingThatAnEdgeReadsWithNoDirectorOutlastsItsRestart`.
