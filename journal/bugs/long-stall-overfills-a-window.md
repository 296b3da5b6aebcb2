# A stall of half a second or more is followed by a window with too many frames

**State:** open

**Cost:** the rate, a second time after one stall. On separate machines these were 78,850 of a night's 423,915 rate violations

[A night on separate machines](../a-night-on-few-machines.md) showed it, and a replay of an earlier night's stalls gave the cause. 0.6.0 has it too.

**Cause.** A player does not report a message whose delay and length together pass 920 ms (`past_mending`), so the brake holds nothing for it, and the window that it begins is over by that message.
With nine frames a message that takes a stall of 560 ms, and with twelve one of 440 ms. The rule is meant to keep a brake from repeating a gap that breaks a window by itself.

**A cure to try.** [Reporting those messages too](../../experiments/report_every_late_message/README.md) left 15 overfull windows of 110, and all rate violations went from 1,812 to 1,684, in one run each.
Nearly all of the 15 followed stalls of over a second, as did about half of the night's. So it would not cure those.

**Test.** None fails in CI. `benchmarks/rate/run.sh stalls` replays the stalls, and its reports list the windows.
