# Offering the student's other place

## The problem

A student paused one tab at 0:41, watched to 2:21 in another, and pressed Play in the first. 0.2.0 either saved 0:41
over 2:21 or saved nothing. A link with `?t=` did the same to the saved place, and so did several accidents: a start time
that carried over to the next lecture, a tap on an invisible seek bar, and a lecture that ran on in silence when autoplay was blocked.

## Options

| Option | Flaw |
|---|---|
| Always jump to the latest place | A student who went back to the first tab on purpose loses that place instead |
| Keep the largest position | Rewinding and watching again could never be saved |
| Read the store before each play | Adds a round trip to every resume, and fails while the store has no quorum |
| **Play at once, and ask before the first save displaces another place** | Chosen |

The store's `ticket` answer names the position that a save would displace, and nothing is displaced until the player uses that
ticket. So the question has no race: the page pauses, offers the other place, and saves whichever is played next.
A page that comes back into view also looks for such a place, so most students see the offer before they press anything.

The accidents had one cause in common: the player saved a place that the student had neither chosen nor seen and heard. Each has a browser test.

## What failed

"Save it here" begins a new viewing, which has no acknowledgement yet. The page took that change for a new acknowledgement, which
ends the student's choice, and so it paused and asked again.

A paused seek that reached no edge hid the old picture, and fetched the new one once an edge answered. But an edge that
wakes from a freeze answers `edge_full` at first, and after a refusal the player left the picture for the resume. The browser
test failed now and then. The picture is now asked for again after anything but a shortage of slots.

## What a choice covers

Any answer to an offer used to permit the next takeover, because the other device "may have moved on a little". A student who
left an offer of 1:31 in view, watched to 4:01 elsewhere and then clicked it, lost 4:01. So did one who dismissed it or pressed Play.

| Option | Flaw |
|---|---|
| Let the choice cover as far as the other device can have played since | That is exactly the case above |
| Keep the offer fresh by polling | The last few seconds still race, and an idle page costs reads |
| **The choice covers the offered place, within 3 s** | If the other device is still playing, the student may be asked twice |

This is exact, because a ticket displaces no later place than it named: a later save renews its own ticket first. The seeded model
now checks that. "Save it here" names no place, so it covers whatever is stored, until the page pauses or is acknowledged.

## No consent

All of the above held until 0.4.0. A record then had one place, so a save destroyed another and the player had to judge whether the student knew.
It timed how long an offer had been in sight, hit-tested covers, joined clicks into gestures, and wanted two presses in a frame. That took
more than a dozen fixes, and a cover with `pointer-events: none` [still defeated it](bugs/presses-pass-through-cover.md). It also stopped students with one device:
"Play from 2:00", J and Play ended in a pause and a word about another device.

The store now keeps the displaced place, so the player asks nothing. The bug files that name `consent.test.ts`, or a test about reading an offer, describe rules that are gone.
What they protected, that the other place survives, is in `web/test/places.test.ts`.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What does taking an offer do? | It begins a new viewing, so the place that is left stays on offer | A seek keeps the buffer, but one wrong press would lose the student's own place |
| Which start replaces the place that the page opened at? | Play, also after a skip or a step | Any start: a link would destroy the place. Any place that the screen passes: a laptop left playing would swallow the phone's |
| Does a seek make a place the latest? | No, only Play | It did. But a seek in the seconds before the player hears of an erasure would then save again |
| When is a place too near to offer? | Within 3 s of the last acknowledged position | Of the screen: with two devices in step the offer would come and go between answers |
| How does a paused page stay current? | It asks on focus, and every 5 s while an offer is open and the page is drawn | Focus alone: a laptop beside the phone never loses it |
| How does an offer stay available without covering slides? | Its line fades during play and can be closed, and a button on the bar brings it back | Dismissing for good would strand a kept place |
| Which places open the line at a later visit? | Those ahead of the latest, until the student closes it on them | All: three links or clicks on the bar left three offers at every opening, for good. Only other browsers': a short look at a link would hide the student's real place |
| What names a browser that denies storage? | The size of its screen | A fresh number: ten reloads would push another device's place out |

A paused tab used to save again when it was hidden or closed. That did no harm while such a save lost. Now it would bring back a place that another device had continued from, so an
acknowledged pause is not saved twice.

The start button and the messages share one column above the captions. They were placed apart before, and in a frame of 390 px a caption covered "Continue".
