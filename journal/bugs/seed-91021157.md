# A victim who reaches only a severed edge goes back

**State:** open

**Cost:** if every edge that they try is dead, frozen or cut off from the store, a stalled viewer can go back to their last acknowledged place although the store has its quorum

Seed 91021157 found it, and shows it at 5d30f335 too. Of three edges, one was frozen, the viewer's own was killed, and the third's zone was cut off from the others. The viewer went back by 30 frames.

**Cause.** The third edge refused the recovery, so the player opened a connection there for saving alone. That edge answered `no_quorum`, as it [cannot tell a cut from the others' death](severed-or-alone.md).

Five of 20,064 later seeds show it too: 94002677, 94002767, 94003857, 94005427 and 94010157, with 1 to 11 viewers each. There the severed edge admitted the recovery, mostly at the second asking, and sent the viewer back after 300 ms.
In 94005427 a sound edge was left, which the traced viewer's requests never got to.

**Fix.** None. A player that took no such answer from a severed edge would stand still for as long as the other zones are really dead.

**Test.** None but those seeds. The seeds do not excuse it.
