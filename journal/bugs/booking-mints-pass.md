# A booking gave a newcomer to a full cluster a pass

**State:** fixed

**Cost:** A booking with no good pass needs a free slot, even if a stream will pass

Found by an independent tester (a model), in the fix for [K14](k14-buffered-speed-change.md). Ten students who had never played booked a far frame of a lecture that somebody was watching, with 50 minutes of patience.
Each got a pass, and with it a stream from the reserve. When a server died, 5 of 10 earlier viewers got no more frames.

**Cause.** A booking was judged three times. It was owed at the door, new if no slot could be promised, and owed again once admitted. Any stream that would pass within the client's own patience counted as a slot.

**Fix.** `Entitlements::judge` finds a booking to be new demand, and nothing changes that. It earns a pass by a free slot, as a start does. A passing stream, another's promise or a server's slow answer
serves instead only if a pass already covers the frame. A `recover` cannot book.

**Test.** `Admitting.ABookingGivesANewcomerToAFullClusterNoPass` fails without the fix. The script and its control exit 0.
