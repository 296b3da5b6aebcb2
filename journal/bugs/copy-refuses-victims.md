# A file copy on a survivor's machine kept victims out

**State:** fixed
**Cost:** victims can again overfill a link that another program uses steadily

An independent tester (a model) found it, in trying an earlier fix. 12 to 16 of 24 screens did not recover from a node's death. 3915fcf fails too.

**Cause.** [A fix for steady traffic](victims-overfill-shared-link.md) took other programs' bytes off the room of owed demand too. A TCP copy takes whatever is free, so that room fell to 5%.

**Fix.** That fix is undone: a backup is more usual than traffic that will not give way, and this needed no failure.

**Test.** `Room.KeepsNoOwedDemandOutForACopyThatTakesWhateverIsFree` failed before.
