# K7: a second take was lost

**State:** fixed
**Cost:** such an MPEG-TS file is copied among the drafts before it is converted

It was a known limit, and an independent tester (a model) showed it. MPEG-TS takes with other stream numbers gave only the
first. A short second take in WAV was lost with no warning.

**Cause.** FFmpeg sees the later take's streams as further tracks. The warning of unread bytes allowed 5%.

**Fix.** Where a stream takes over from all earlier ones of its kind, the file is cut, and the takes are given the same
numbers. Takes with other codecs are refused. Unread bytes give a warning from 8 KiB if they lie beyond the length that a WAV
or AIFF file states, or hold the file's opening bytes again.

**Test.** `AwkwardRecordingTest.TakesWithOtherStreamNumbersFollowEachOther` and
`AShortSecondTakeOrAStaleLengthIsNotLostUnnoticed`. Both failed before the fix. The script and its control exit 0.

The first fix missed takes whose numbers go back to an earlier take's (A, B, A), as it knew each stream only by its first
and last packet. The first test has that case now. MP4 takes are refused, and AVI takes kept, as before.
