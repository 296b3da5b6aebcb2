# A file copy on a quiet node's machine took nine tenths of its room, also after it had ended

**State:** fixed
**Cost:** [victims may overfill](victims-overfill-shared-link.md) a link that another program uses steadily

An independent tester (a model) found it. Another program sent 60 Mbit/s for 20 s beside an edge with two viewers. The edge's room fell from 77 to 6 for minutes, and 15 to 17 of its dead peer's 25 viewers waited for over 3 s.

**Cause.** The interface counts every program's bytes, and all of them went into the price of the node's own. Traffic that does not grow with viewers was multiplied, and not subtracted.

**Fix.** While the last seconds' traffic is over a fifth more than the node's own, the price is left alone, and the surplus comes off the newcomers' room. Owed demand ignores it: a backup fills any link, and gives way to many flows.

**What failed.** The first fix acted only [above twice the node's own](modest-copy-voids-reserve.md).

**Test.** `Room.SetsAnotherProgramsTrafficAsideOnlyWhileItLasts`.
