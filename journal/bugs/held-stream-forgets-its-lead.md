# A stream that had been handed over slowed too soon, and one covered delay broke the rate

**State:** fixed

**Cost:** such a stream slows a little later

`OneDelay.OnAViewersPath…` showed it when a read before the first save changed its course. It had passed by luck: at 5d30f335 too, each of three shifts fails one speed, with a window that is 5.1 to 5.3% slow.

**Cause.** A stream that was handed over is held for five seconds, and sends frames up to 320 ms early. When the planner then took it, that debt was reckoned from the messages that its viewers' paths allowed *by then*.
A delay in between had made those shorter, so it owed about 256 ms. It slowed too far, and a delay of 250 ms ten seconds later was too much.

**Fix.** It owes at least the lead that it really had.

**Test.** That test, under `CONVOY_SIMULATION_SHIFT` 1, 2 and 3, fails without the fix. With it, shifts 0 to 5 pass.
