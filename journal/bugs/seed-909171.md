# A save is late when a draining edge's refusal outranks two admissions

**State:** fixed
**Cost:** none

Seed 909171 found it at e8b29033. At a round trip of 80 ms with TLS, 6.2 s passed between two saves. The screen played on, but its buffer fell to five frames.

**Cause.** The viewer played from their buffer and waited for a stream, when their edge was killed. The player asked for a link to save on. Before an edge had admitted that, its patience fell under a second, and it asked for frames instead.

The first edge on its route was draining. It refused with `edge_full`, and named a wait of 2.2 s. Two others admitted the viewer in time. But `Feed::awaits_proof` holds a late admission back until its first frame, and an edge owes a patient request no frame yet. So the request ran out with the refusal as its answer, and both links closed. The save waited for the next try, 3 s later.

**Fix.** Only the C++ player gave such a request a deadline of 500 ms. It now does so only when no patience is left, as the web player does and the protocol's page says.
The seed's own run had changed by then, so the fix was not tried on it.

**What failed.** Scenarios that drained one edge and killed another, after a skip back and a change of speed, did not show it. Where we looked, their viewers still had a stream when the edge died, and so recovered as victims.

**Test.** The scenario "a request with patience has no deadline of 500 ms", for both players. The C++ player failed it.
