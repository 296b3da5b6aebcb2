# A link's rate is stated

This replaces the parts of [steady capacity](steady-capacity.md) that found a link's rate by filling it.

**The problem.** `Room` told a hiccup, a rush, a squeeze and a collapse apart, and shedding had two more rules for those who had only just come.
All that served links whose rate nobody had stated, and such a link still gave 6,755 rate violations where a stated one gave none.

**The choice.** A node that is not on loopback, and has no rate, does not start. `--check` on a role's command says so beforehand. A separate `convoy check` would
have had to guess which nodes are this machine's, and could not check one that is given by flags.

| Gone | It served |
|---|---|
| The verdict of a rush after 0.2 s, and the steep rush | Finding a link's rate before its queue overflowed |
| A server's guard for all edges while one way is squeezed, and a ceiling for one way | The same on stream servers |
| A guard and a quick verdict while a ceiling is tested | Finding it again |
| Letting the newer half go at once, not moving those who had just come, and taking their passes back | Undoing admissions that should have been refusals |
| Three lifetimes of a first ceiling | Now it is two minutes, for a core too |

**What it costs.** An interface that states more than its network carries now gets only the fallback. In the simulation, three edges whose links were stated ten times too high
shed after 2.2 s and let over 100 viewers go, and the earliest viewers lost the rate. Before, the same climb cost the earliest nothing.

**What stayed.** A link that carries under 55% is judged after 1 s, and 40% is taken to fit. [Five designs](steady-capacity.md#a-lone-edge-whose-link-halves-under-a-class) led to that, and we did not try a sixth.

## Another program's traffic

A copy gives way to victims, and steady traffic does not. [Counting both](bugs/copy-refuses-victims.md) refused victims for a backup, and [counting neither](bugs/victims-overfill-shared-link.md) overfilled the link.
But a transfer that would give way takes whatever is free. So traffic counts against owed demand as far as it was seen while the link had room. It is remembered when victims then fill the link, or it would pass for a copy just then.
A copy that its disk holds back is now taken for steady, which refuses victims and harms nobody who plays. Only unit tests have run this.

## A pass on several edges

Not mended. Stream servers could refuse a second stream for one pass, but each edge uses other servers. Naming the edges in the pass would keep a class from the reserve of the rest.
Asking the store puts a quorum on the path of every recovery. None was built.

We also thought through a count at the director, after the fact. It cannot refuse the second edge, as a copy and a failover look alike there. To end the older copy it must tell a live connection from a dead one, which behind a proxy takes 20 s, and a student can dial anew sooner.
Voiding a pass that several edges have seen would hit honest viewers, whose refills go from edge to edge.
