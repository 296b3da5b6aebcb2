# Some named characters came out as their names

**State:** partly fixed
**Cost:** none

An independent tester (a model) found it. Ingest stored `&sup2;` as text, and `export` leaves `&leq;` as it was typed.

**Cause.** A name could have no digit. And libxml2 knows only HTML 4's names.

**Fix.** A name may end in digits. No library that the project links has HTML 5's table, so that part is open.

**Tests.** `CaptionsTest.ACharactersNameMayEndInDigits`, which failed without the fix. `KnownBugOfExport.ANameThatOnlyHtml5HasStaysAsItWasTyped` is expected to fail.
