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
players dial anew faster than a connection can show its backlog. In a real outage of the store within 10 s of a backlog, victims wait for the store, or find another edge, where they would have gone back.

**Left, on a link that is really halved.** With 1,200 viewers on a lone edge, the audit's `letting-go` failed in six runs of six. Players dial anew for 9 s or more, and in one run to the end,
and a few get no more frames without being let go. Before these changes two runs were calm after 5 s, and failed only by keeping 1 to 3% too few.
The cause is not traced. It stayed without the move of the schedules, and without the two rules for victims and older viewers, in two runs each.
