# After an outage, an earlier pause goes before the device that played last

**State:** open
**Cost:** none

An independent tester (a model) showed it. While the store is down, a student pauses on a phone and then on a laptop, which is offline as the store returns. Both places are kept, but the phone's is first.

**Cause,** by reading. The phone's pause may overtake the first place that it knew of, the laptop's old one. The laptop is paused, so it takes no ticket, and never knew of the phone's new place.

No fix has been tried. 0.5.0 lacks the rule, and gets the opposite case wrong.
