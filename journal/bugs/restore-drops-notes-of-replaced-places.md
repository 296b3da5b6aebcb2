# `restore` and `add-shard` dropped the notes of replaced places

**State:** fixed, unless a restore gives students other ids
**Cost:** a restore also writes the notes of the last 30 days

An independent tester (a model) found it. After a restore into a new store, a retried pause brought back a replaced place, which pushed out an acknowledged one. The test then showed that `add-shard` lost the notes that it should have moved. Notes were never released.

**Cause.** `restore` skipped their lecture number. And a note's key did not survive being decoded and encoded, as its slot is its record's, so a copy went to the wrong one.

**Fix.** A decoded note keeps its slot, and `restore` writes it. A note's name is a hash of the record's key, so it cannot follow a record to another issuer's ids.

**Test.** `Operations.NotesOfReplacedPlacesGoThroughMovesAndRestores`.
