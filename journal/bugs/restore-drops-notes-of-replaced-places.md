# `restore` and `add-shard` dropped the notes of replaced places

**State:** fixed
**Cost:** none

An independent tester (a model) found it. After a restore into a new store, a retried pause brought back a replaced place, which pushed out an acknowledged one. The test then showed that `add-shard` lost the notes that it should have moved. Notes were never released.

**Cause.** `restore` skipped their lecture number. And a note's key did not survive being decoded and encoded, as its slot is its record's, so a copy went to the wrong one.

**Fix.** At first a decoded note kept its slot, and `restore` wrote it, though it could not follow a record to another issuer's ids. Notes are gone now: what hides a place is a mark in its record, which moves, is renamed and is erased with it.

**Test.** `Operations.WhatHidesAPlaceGoesThroughMovesAndRestores`.
