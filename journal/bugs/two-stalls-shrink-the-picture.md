# Two stalls shrank the picture on a link that was 25 times fast enough

**State:** fixed

**Cost:** a link that usually has four times a rendition's peak, and stalls all the same, keeps that rendition until it falls behind

Two browser tests failed by chance in CI, and an independent reader (a model) traced them: on crowded cores "on 5 Mbit/s slides sharpen…" failed 33 times in 90, and "scrubbing before the first play…" once.

**Cause.** The player took any two stalls within 15 s for a link that is too slow, and went to the smallest picture for at least 10 s. A busy page or edge stalls the screen too, and no smaller picture cures that.

**Fix.** Stalls count against a rendition only if the middle one of the last five probes shows under four times its peak rate. The reader's cure took the worst probe, which a stall on a key frame spoils.
Only the web player chooses renditions, so there is no scenario for both players.

**Left.** A page that is blocked for 900 ms during the download of its only paused picture takes the link for slow, and begins small. The first key frames then lead it up again.

**Tests.** In `web/test/renditions.test.ts`, "two stalls do not shrink the picture on a link that is many times fast enough" fails without the fix. "they do on one with little to spare" holds the other side.
