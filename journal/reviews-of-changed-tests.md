# Tests and arguments that changed with the fixes for room, zones and pauses

Reviewers (models) who wrote none of them read each. These are their objections that still stand. The other changed tests were found as strict as before.

| What | Objection |
|---|---|
| The collapsed edges' test | Its bound of 300 late cut-offs was set after 47 were seen |
| `test_viewings.py` | It reads no figures during filing |
| The replaced tests of pauses in an outage | They hid [a regression](bugs/closed-pause-goes-second.md), which now has its own. Neither model of ownership covers the order of pauses by age |
| [K68](bugs/K68-upgrade-stops-saving.md), [severed zones](bugs/severed-or-alone.md) and [Watched](bugs/look-up-removes-watched.md) | Each gives a reason to wait, and is neither an attempt nor a proof |
| `studio.test.ts`'s plot | It failed once, by reading because the teacher's page read the figures between the fifth student's two batches of notes, and one student's change is held back. It now reads them 22 s after that viewing, and expects the same. That wait is a guess, and an open editor's own refresh is no longer tested |
| The sanitized run | Its limit for a test is 1,800 s, from 900, and one more long simulation runs only in the release build |
| The audit's early retries | A player's `called` now also covers a handover with no frames, so the audit takes its word for more |
| The restored bucket's test | The edge may now answer 503 for 20 s before its 404. The reviewer found that justified |
| A return from HLS | By reading: one that is refused while playing, and is paused within a second, shows no picture and saves nothing until Play |
| The lockstep model | Its store has no notes, so the comparison with `spin` never meets a replaced place |
| The search in scripts without spaces | A full stop no longer divides a word |

## Arguments that a bug has no fix

Reviewers read these too. Rows are those of the list of known bugs at 69cf4110.

| Verdict | Bugs |
|---|---|
| Sound | K5, K12, K25, K27, K29, K34, K35, K49, K50, K76, K90, what is left of K20, K26 and K28, K8's collapsed link, `closed-pause-goes-second` (for the edge alone), `frames-new-tab-is-signed-out`. K54 and K93 beyond 480 ms |
| Sound, but the cause of the real runs is inferred | K11, K54 |
| An honest attempt that failed | K61, K77, K79 |
| A trade, or names a cure that was not built | K4, K21, K31, K33, K43, K46, K48, K55, K56, K58, K63, K69, K80, K81, K91, K92, K94, K96, K97, K110, `drain-stacks-key-frames`, `upgrade-keeps-expired-summaries`, `changes-never-pass-failing-studio` |
| Does not cover the bug as it was shown | K45, whose trigger has a director. K75, whose gap from 59 to 72% of a core is untraced |
