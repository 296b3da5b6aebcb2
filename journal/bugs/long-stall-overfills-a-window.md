# A stall of half a second or more was followed by a window with too many frames

**State:** fixed, but for stalls of over a second

**Cost:** the rate, a second time after a stall of over a second. Before the fix, overfull windows were 78,850 of a night's 423,915 rate violations on separate machines

[That night](../a-night-on-few-machines.md) showed it, and a replay of an earlier night's stalls gave the cause. 0.6.0 has it too.

**Cause.** A player left out of its reports any message whose delay and length together passed 920 ms, so the brake held nothing for it. With twelve frames a message that took a stall of 440 ms.
The rule was to keep a brake from repeating a gap that breaks a window by itself. But it gave up too soon: the stream gains on its brake, and gets short messages once it lags.

**Fix.** Players report every late message. The edge, which knows the schedule, leaves out a burst whose hold would be over 920 ms behind it.
Behind replayed stalls, four runs then had 19 overfull windows in place of 229, and 9% fewer rate violations in all.

**Still open.** A burst of over 24 frames leaves no room between 238 and 262. Either the window that it begins is too full, or the one just after it is too empty. [The journal](../too-many-frames.md#who-judges-a-burst) has the figures.

**Tests.** `ALongStall.*`, `KnownBug.AStallOfTwoSecondsOverfillsAWindow`, and `tests/scenarios/rate.txt` for both players.
