# A restore that asked about clocks left used links open

**State:** fixed, and in no release
**Cost:** none

An independent reader (a model) found it. A restore into a new store refuses earlier links as its last step. Where only clocks could place a save before or after an erasure, it restored all the rest and failed before that step.
An operator who then erased the student again, as the message suggests, never reached it.

**Fix.** The command asks its question after that step.

**Test.** `StoreCommands.ARestoreThatAsksAboutClocksShutsEarlierLinksAllTheSame`.
