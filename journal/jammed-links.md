# An edge whose link is jammed

**The problem.** Three simulated edges had links a tenth of their stated rate. Once they filled, saves went unacknowledged and viewers were sent back, although the store was well.
A trace of each link's queue showed why. The guard closed at 0.2 s of backlog and the verdict came at 0.5 to 1 s, but the queue did not end there.

**The changes, in order.** Figures are violations of the resume promise with seeds 1 and 2.

| Change | Late saves |
|---|---|
| Those who are shed are cut off at once, where a handover fed them for up to 6 s more. An edge with a backlog does not say `no_quorum`. From here on nobody was sent back | 277, 243 |
| A jammed link takes a victim only in place of another. Those whom two edges shed had taken the third to twice its link | 136, 119 |
| At the verdict all schedules move by the backlog, which had drained at 12% a second | 10, 0 |
| An older viewer who is kept beyond the room sheds a newer one. Seed 3 fell from 155 to 0 | 10, 0 |
| The backlog is reckoned from the work that piled up, as the age of the oldest message told half of it. A jam counts from 45 ms | 0, and with four more seeds |

**What failed.**

- Judging sooner a link that carries more than it did before: 23 and 0, for a rule of the kind that [stated links](stated-links.md) removed. From 100 ms behind it was worse, at 44 and 101.
- Letting the shed go with `no_slot` whatever room there was elsewhere: 134 and 85.
- Having the edge repeat a failed save in silence. Players give an edge up after 2.5 s with no answer, so the earliest dialled anew. It now answers with a ticket that gives nothing, which every player takes for "save again".
- Doubting the store's silence after any delay. Two of 300 random seeds failed, and one of 4,400 while a single look with late frames counted. It now takes a closed guard or a present backlog.
- Ending that doubt once some connection is undisturbed. In a collapse a few viewers were still sent back. A flat 10 s failed too, with 981 sent back once messages were longer: a backlog that stands still shows no rise.
- Renewing the 10 s at every timeout. A real outage of the store then renewed them for as long as it lasted, so nobody was told of it, and victims stood still. A timeout now renews them only while most links are slow.
- Taking a collapsed link's reading of 40 to 55% for what fits. With readings of 48 and 51%, players in the audit's `letting-go` went on dialling anew for 10 and 19 s, where they had stopped after 5. Taking 40% again did not cure that.
- The third and fourth rows ran with refused players saving twice as often, which proved needless.

**Left.** Everyone on such a link loses the rate, and up to four newcomers had their first frame after 500 to 570 ms. A lone edge whose link falls to 15%, or a rush of a whole link each second, still acknowledges saves late:
players dial anew faster than a connection can show its backlog.

**Left, on a link that is really halved.** With 1,200 viewers on a lone edge, the audit's `letting-go` failed in six runs of six. Players dial anew for 9 s or more, and in one run to the end,
and a few get no more frames without being let go. Before these changes two runs were calm after 5 s, and failed only by keeping 1 to 3% too few.
The cause is not traced. It stayed without the move of the schedules, and without the two rules for victims and older viewers, in two runs each.

## The store says whether a save was held up

The 10 s of doubt after a backlog were a guess. In a real outage of the store they stalled 27 victims for 6.4 s, and sent one back too late.
A timeout now passes for the edge's own doing in two cases: its backlog is there at that moment, or a quorum of replicas has just said that it serves, some over links that had to be dialled anew.
With only the first, 19 and 40 viewers went back in the two simulated collapses, and with both none did. On a really shaped link the victims went on in 1.3 s, and a collapse to 15% sent nobody back (one run each).
In the first of those runs 10 viewers who had been let go went back too, as the store had failed before their next save.

The first version counted any replica that had served in the last second, and so took two that served in turn for a quorum.

## The halved link, traced

We read the shaper's, the kernel's and the edge's counters each second, in `letting-go` at `--scale 0.4`.

- **Too few stayed by a mistake.** The 40% was taken of those who were on a stream, while hundreds were dialling anew. It kept 423 of 1,531. It is now taken of the most that flowed, and keeps about 530.
- **The link stayed full of old frames.** By the verdict the sockets held about 5.5 MB, two seconds of the link, much of it in connections that players had left. Those who stayed left it a tenth to a quarter to drain with.
- **Recoveries escaped the pause**, as their streams were new.
- **Two new routes to everybody took 1.3 MB**, and two thirds of that went to viewers who had been let go.
- **The audit's link is 46% or 53% of the flow**, by how many of the class's messages fall into its measurement. We left that.

| Build | Wider link: full until second | Narrower link |
|---|---|---|
| Before | 27, and too few stayed | 34, with TCP's usual timeout of 200 ms |
| The 40% of what flowed | 29 | |
| And twice the pause | 28 | |
| And recoveries wait too, with routes put off for 6 s, but the single pause | | Past 32; two more runs were kept |
| And a pause of 3 s | 26 | 28, with five slow windows later; past 32 at `--scale 0.3` |

**It is not cured on the narrower link.** Of three runs there as it landed, one was kept. One failed only by retries that an edge had called for, which the judge did not yet know of.
In the third the link was full until second 31, and one viewer was stranded as before.

We guessed that the timeout of 60 ms filled the link with repeats. With 200 ms it was no better.
Resetting a connection that its player has replaced was far worse: it hid the backlog, and no verdict came for over 10 s.

## Victims who went back alone

A player named its place once, when it was interrupted, and the edge chose who goes back a second later. Those with just over a second of video were not chosen, stalled, and went back by themselves.
A player now names its place again if its video runs that low while the save is unanswered. In the audit's `quorum`, all 467 went back together, and 17 streams stayed 17.
The price is that some go back who had up to 2 s of video, and might have played on.

## Other leftovers of admission

**A full buffer.** A stream that runs 1% fast took playing viewers off it at 80% of their buffer, with no booking. With 10 s buffers and a reserve of one slot, 108 viewers had 64 violations within a minute, and stalls of 40 s.
They now stay until the whole buffer is ahead, which with the default takes over three hours at 1%.
That only put it off. Now a screen with four fifths of its buffer ahead runs as fast as its stream, so the buffer stops filling. The test runs for 280 s with no violation, and is no `KnownBug`.

**One costly second.** Letting no reading more than double the price passed its test. But 7 of 30 random shortages then failed, all on stream servers' cores, where none had. It is in `experiments/clipped_readings`.

**Slides.** The seeded simulation, with the real edge and 2,000 viewers, took 93.4 streams where `convoy sim` took 90.2. With no key frames it took 91.5, and on 10 Gbit/s 91.0. So the limit on a class explains about 2%.
Real programs still took 1.22, 1.27 and 1.08 times the simulator's, with three seeds. The rest is not traced.
