# Victims overfilled a link that another program used steadily

**State:** fixed
**Cost:** victims wait while another program holds the link

An independent tester (a model) found it, in trying [an earlier fix](other-traffic-empties-room.md). Beside 55 Mbit/s of UDP on 100, an edge took a dead peer's viewers, and 18 of its own 21 lost the rate.

**Cause.** Owed demand ignored other traffic, in the hope that it would give way.

**Fix.** It comes off the room for all demand. In the script none of the edge's own viewers now loses the rate, and 37 victims wait, for whom there is no room.

**Test.** `Room.SetsAnotherProgramsTrafficAsideOnlyWhileItLasts` failed before. Its first form had demanded the opposite of owed demand.
