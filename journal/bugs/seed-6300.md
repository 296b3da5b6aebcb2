# On a full server of ten slots, a booked viewer was let go and stalled

**State:** fixed, but for a race between two edges
**Cost:** at a full server, one who comes back after over 3 s waits for a slot that is not promised

Seed 6300 found it at b530689b, with no fault in the cluster. A viewer played from their buffer, with a booking that had been admitted. They were then detached with `no_slot`, twice, and their screen stood for 1.37 s.

**Cause.** Four devices had heard nothing for 11 s, and their slots had gone to newcomers. Two then recovered with their passes. That is owed demand, which heeded no promise, so they took the reserve of one slot and the booked one.
We had suspected [returning overtaken requests' slots at once](seed-1402757.md), wrongly: the server's own count was right throughout.

**Fix.** A recovery whose screens have all stood for over 3 s takes no promised slot, unless a stream server has just failed. Prompt victims still may, as most promises are never called on, and a failure's victims have only 3 s.

**Left.** The edge goes by the server's last report, so two that return at different edges within one tick can still take a promised slot between them.

**Test.** `Admitting.ThoseWhoReturnFromALongOutageTakeTheReserveButNoPromisedSlot`, and the seed in `Simulation.ABookedViewerKeepsTheirSlotOnAServerOfTen`.
