# A cut that resets connections leaves the director's zone unsaved

**State:** fixed
**Cost:** while half of the zones have no edge that is heard, a killed node leaves the map after up to 1.8 s, and not 0.5

An independent tester (a model) found it, and wrote this account as far as the cause.

**Trigger.** The first of three zones has the director, and three of the five edges and stream servers. It is cut from the others for 25 s, and the director's connections to them are reset at once (`ss -K`). Students reach all zones.

**Expected.** Its viewers are offered the other zones within 6 s, and saved there.

**Got.** None of 35 has a save acknowledged until the cut ends. The director logs every other node as "down: no link".

**Runs.** 3 of 3. The control drops packets silently. Resets that only answer the next packet did not show it either.

**Cause** (by reading). `Roster::lose_link` drops those nodes after 500 ms, before the edges can say that they are severed.

**How ordinary.** One fault, such as a firewall that resets its sessions.

**Fix.** A director that hears no edge in half of the zones takes a closed link for silence, and no longer for a death. Its own edges then have the time to say that they are severed.
It counts the zones of all edges that it knows, dead ones too.

**Test.** `Roster.ZonesWhoseLinksAreAllResetStayUntilTheEdgesHereCanSayThatTheyAreSevered`.
