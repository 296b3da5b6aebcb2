# A class that resumed after a break cost other viewers the rate

**State:** fixed
**Cost:** a shared machine takes fewer newcomers, by as many as have paused

An independent tester (a model) paused a class on a shared core, let newcomers take the time that it left, and resumed it. About a thousand of the newcomers lost the rate.

**Cause.** The machine's budget went by the time that ran, so a paused place cost nothing. It also spread that time over the paused, which made a viewer seem cheap.

**Fix.** Edges report their places that get no frames. The price is that of a viewer who is fed, and each such place is booked at it.

**Not done.** A higher speed or a larger picture is still judged only by the edge's own room.

**Test.** `MachineBudgets.KeepTheRoomOfAClassThatHasPaused`.
