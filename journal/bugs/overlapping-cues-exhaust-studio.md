# One caption file exhausted a studio's memory

**State:** fixed
**Cost:** captions past the new limits are refused, and a lecture that already stores such ones gets no copies

An independent tester (a model) found it. 4,000 cues that all lasted to the end took a studio past 2 GiB, again after each restart.

**Cause.** MP4 shows one cue at a time, so every showing cue is repeated at each change. That is quadratic.

**Fix.** `check_caption_size` counts that text without making it. It refuses over 16 KiB at one moment, or 16 MiB in all: at the door, and again before a copy is made of stored captions.

**Test.** `StoredCaptions.TooMuchTextAtOnceIsRefused` and `OverlapsThatMultiplyTheTextAreRefusedAlsoIfTheyAreStoredAlready`, which failed without the fix.

The script and its control exit 0.
