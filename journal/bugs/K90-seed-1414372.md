# Seed 1414372: "5 s of play without a save"

**State:** not a bug of the product
**Cost:** none

A seed found it at 0.5.0, where it still replays. It passes now, as its course has changed.

**What the record shows.** A stream server failed at 35.400 s, when the edge held frames up to 2301. The player saved 2263 then, 2302 at 35.948 s, and 2402 at 40.948 s. All three were acknowledged, so no 5 s went unsaved.

**Cause.** Frame 2302 was the first that the edge lacked, a second ahead of the screen, and is the place that a victim must save. The checker credits such a save only while it awaits the socket.
The edge had named its new source 84 ms before, so the checker took the next held frame for the end of the outage, and counted from the save of 2263.

The checker is unchanged. It errs on the strict side, in one seed of 20,000, and crediting any save ahead of the screen would let a player that skips frames pass.
