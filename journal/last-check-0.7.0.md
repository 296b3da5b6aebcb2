# The last check of 0.7.0

Independent testers (models), who wrote none of the product before it, ran the check at `8b048f88`. Nothing in `src` or `web/src` has changed since.
Each had made a first pass at `5d30f335`. That led to seven fixes, six of them by the testers themselves. Each page has every run.

| Check | Result | Its limits |
|---|---|---|
| [The promises, from a record of clients](promises-checked.md) | In 29 runs with faults, no wrong frame, lost place, late start or late recovery. A stuttering edge broke the rate for its first 20 s | 55 to 170 devices on clean links. Eight of the checker's judgements were relaxed |
| [The testers' scripts](scripts-checked.md) | 196 of 204 are right. Four show known limits, and four gave no result | 156 needed the new release's steps, or more |
| [The audit](audit-checked.md) | 45 of 49 scenarios kept, with no wrong frame or lost place. The seven scripts of sick nodes are right | A fifth of its size |
| [Seeds and races](upgrade-and-seeds-checked.md) | **9 of 20,064 seeds failed**, seven of them on promise 4. **14 of 100,000 races failed** | The races were read, and not traced |
| [An upgrade under viewers, and the package](upgrade-and-seeds-checked.md) | Nothing lost, through power cuts. Saving paused for 11 s | No TLS, zones or web player |
| [Release night on one machine](half-the-cost.md) | Passed twice, with no violation and no refusal, for 0.81 of 0.6.0's processor time | Two runs, and not three. [`national`](national-on-one-machine.md) ran only before the last fixes |
| [Release night on 95 machines](a-night-on-half-idle-networks.md) | **Failed**, with 8,992 rate violations and 59 late starts, and no refusal. 0.6.0 had 23,618 and 93 | One run each |
| [Stored video](bugs/video-costs-more.md) | 0.51 to 0.54 of an nginx cache's cost, but **7 to 19% more than 0.6.0's** in five pairs of six | nginx ran only on a busy machine |

The clusters that were judged on the clock had cores of their own, while seeds ran on others.
Two late changes had no tester of their own but this check: [the machine's margin](machine-budget.md), and [the reports of late messages](bugs/long-stall-overfills-a-window.md).
