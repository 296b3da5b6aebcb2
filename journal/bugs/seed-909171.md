# A save is late when a draining edge's refusal outranks two admissions

**State:** open
**Cost:** none

Seed 909171 found it at e8b29033. At a round trip of 80 ms with TLS, 6.2 s passed between two saves. The screen played on, but its buffer fell to five frames.

**Cause.** The viewer played from their buffer and waited for a stream, when their edge was killed. The player asked for a link to save on. Before an edge had admitted that, its patience fell under a second, and it asked for frames instead.

The first edge on its route was draining. It refused with `edge_full`, and named a wait of 2.2 s. Two others admitted the viewer in time. But `Feed::awaits_proof` holds a late admission back until its first frame, and an edge owes a patient request no frame yet. So the request ran out with the refusal as its answer, and both links closed. The save waited for the next try, 3 s later.

3915fcf has `awaits_proof` too. The web player's `awaitsProof` does not look at patience either, but we did not run it.

**Fix.** None was tried, as the product was frozen. The admission of a patient request could be taken at once, as a booking's is.

**What failed.** Scenarios that drained one edge and killed another, after a skip back and a change of speed, did not show it. Where we looked, their viewers still had a stream when the edge died, and so recovered as victims.

**Test.** `KnownBug.ADrainingEdgesRefusalOutranksTwoAdmissionsAndDelaysASave` is expected to fail. It replays the seed, so a change in what nodes send can end it without mending the bug. It runs only in the build with GCC.
