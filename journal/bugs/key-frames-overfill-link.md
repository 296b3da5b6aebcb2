# A merged class on a slide loses the rate at every key frame

**State:** fixed

**Cost:** Where the link's rate is known, a herd for one frame is admitted in turns, and classes with large key frames stay small, which takes more streams. A lecture of an earlier release pays more of both until `convoy lectures measure` has run

Found by an independent tester (a model). On a stated 50 Mbit/s, 79 to 92 of 118 viewers lost the rate at the socket, and 53 to 63 of 70 with under half of the link booked.

**Cause.** A slide's bytes are nearly all in its key frames. Viewers were booked by their mean, but a class gets each key frame at one moment.

**Fix.** Ingest records each rendition's largest frame. `KeyFrames` books when each viewer's next ones are due, and an edge refuses a start or seek whose key frames would queue for over half of the covered delay.
A retry falls on another moment, so the link still fills: 110 of the script's 118 were playing after 18 s. A stream whose copies of a key frame take over 20 ms of the link leaves its merge group.

**What failed.**

- Booking every viewer by the largest frame, or every viewer of one lecture, was dropped on paper. It refuses three quarters of an audience that is spread out and in no danger.
- A queue of 265 ms with classes of up to 53 ms left 7 of 113 with as few as 236 frames. Streams drift as they merge, so key frames that were apart come to coincide.
  On the test bench, 2 of 6 patterns of arrival had a violation with those classes, and none of 9 with classes of 33 or 22 ms. That is a margin against chance, and no proof.
- A stream outside its merge group was never offered to another edge, so a drain would not have ended. I found that by reading.

**Older lectures.** Their descriptions lack the size, which at first stood for no key frames at all. Now it stands for the most that a frame can be: the encoder's buffer, or the bytes of the busiest 10 s if those are fewer.
`convoy lectures measure` reads the frames and records the true size. Three other ways were dropped on paper. Measuring key frames as they pass would let a class that merged on a plain slide be too large for a later, detailed one.
One key interval's share of the busiest 10 s is up to five times too little for a slide that shows briefly. And edges need not have the index, which gives only whole seconds.

**Left.** Victims and classes that are handed over are not refused for their key frames.

**Test.** `AdmittingToASlide.*`. Three of them each fail without their part of the fix. `OlderSlide.IsBookedForNoLessThanItsLargestFramesUntilTheyAreMeasured` fails without the bound. The script exits 0, also with a lecture that 3915fcf ingested: 77 of 117 were then admitted before it was measured.
