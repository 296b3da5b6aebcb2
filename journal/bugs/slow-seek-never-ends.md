# On a slow link, a seek with a long lead-in never played

**State:** fixed

**Cost:** After a lead-in, an edge that has gone deaf is noticed later, by up to four times as long as the lead-in took.

Found by an independent tester (a model). On 450 kbit/s, a seek to just before a key frame dialled one edge after another for
good.

**Cause.** The answer to a save was queued behind the lead-in. After 2.5 s the player took the edge for deaf, and began again with
the next.

**Fix.** No edge is taken for deaf while a lead-in, or the frames that it has held up, may be in the way.

**Tests.** "an edge is not taken for deaf while its answer may be behind a lead-in" in `web/test/saving.test.ts` fails without the
fix. The script and its control exit 0.
