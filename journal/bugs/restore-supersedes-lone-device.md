# A restored place superseded the only device that was playing

**State:** fixed
**Cost:** a ticket may be up to 66 ms ahead of the clock

Found by an independent tester (a model). The store was lost, and restored before a playing tab had saved again. The tab was told `superseded` by its student's earlier sitting.

**Cause.** The edge took every other viewing's save for a rival, and a ticket of the lost store counted for nothing.

**Fix.** A restored save keeps its epoch. A viewing that holds a higher one had displaced it in the lost store, so the edge renews the ticket over it.
That believes the player's epoch, which [must not serve for another student](new-token-overwrites-other-student.md). So an epoch's last 16 bits are now a hash of the record's key.

In a store that has gone back in time the older save is a live one, and such a tab is still told `superseded` until a restore or a press of play. No place is lost.

**Test.** `Saving.ARestoredPlaceGivesWayToTheViewingThatHadDisplacedItAndToNoOtherStudents`.
