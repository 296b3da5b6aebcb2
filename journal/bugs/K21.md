# Recovery takes just over 3 s when faults coincide

**State:** open
**Cost:** none

Known from the audits before 3915fcf. No fix was tried.

No test shows it.
