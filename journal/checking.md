# Judging promises without trusting the cluster

## The problem

A node's failure breaks a run, and nothing else on the server's side does. A player learns of a
failure from the edge (`interrupted`) or from silence. If the checker believed that, an edge could
excuse any stall by announcing one. And on separate machines the players cannot know about a failure
until the run is over.

## Options

These were weighed on paper.

| Option | Flaw |
|---|---|
| Break the run when the player reports a lost feed | The cluster marks its own work |
| Tell the checkers of each fault as it happens | Needs a channel to every generator, and races with the fault's first effects |
| Record every frame and judge afterwards | About 2 KB a viewer-second: 160 GB for 90,000 viewers and 15 minutes. Kept as `--record`, for small runs |
| **Judge online as if nothing fails, and keep each would-be violation with the nodes that were serving** | The list needs a bound. Past 500,000 entries a thread, they count whatever their cause |

So `Findings` is a plain value that adds exactly across threads and machines, and `judge` is a pure
function of it and a list of faults. The whole-cluster simulation uses the same two.

The rate checker keeps the low 32 bits of each frame's time for 10 s, and judges the window of every
frame. A test compares it with the definition, pair by pair, on 300 runs near the limit.

## Where the first version was wrong

The scripted tests passed each time. Random faults in the simulation found these.

- **A refused seek after a going back** was expected to continue from the place before it.
- **Two short freezes 10 s apart** made one row of bad windows, with neither failure inside all of
  them. Now each window needs a failure of its own.
- **A second failure while the first recovery's frames were in flight** was counted as already spent.

Reading the player showed one more: it may receive frames and hold the screen until its place is
acknowledged. Recovery is therefore judged on the screen for a stalled viewer.

The worst rate window first left out only windows across an outage that the player had noticed. A real
run then printed "held" beside 5.52%, from one window that a kill excused. It now goes by the
harness's faults, like everything else.

One error was on the lenient side, and showed only on reading. An edge's `no_quorum` waived the rule
that the place is acknowledged first, and any failure of a serving node excused a going back. So a
healthy store that was merely slow would have passed. Both now need two replicas to be down as well.

## What it found in the cluster

- An edge sent `interrupted` before frames that it still held. Viewers went on from a place that was
  not acknowledged: 6 of 1,390 victims in the first real run with faults.
- With TLS, the victims' handshakes stopped the surviving edges for 2 × 190 ms, on a busy machine.
  That gave 37 rate violations in a run of 400 viewers, which the failure did not excuse.
- An older viewing's late claim displaced an acknowledged position ([late claims](late-claims.md)).

## Choices that the definitions leave open

| Question | Choice | Why |
|---|---|---|
| When is a run silent? | A gap of over 1.1 s | With a gap that long, a window before or after it must fail, if the run is long enough to have one |
| Does a failure excuse a late first frame? | Only that of a serving node, within 3 s | Such a viewer is a victim under the resume promise. The sample stays in the latency figures |
| Is "no edge answered" a refusal? | No, a violation | Otherwise a dead cluster would keep every promise |
| When is load steady? | After three settling times, 900/√R s | A fixed time is too long for 20,000 viewers or too short for 1,000 |
| Whose count of streams judges the fraction? | The clients' ids, plus the servers' excess on the top lecture | Clients cannot see a spare copy, and servers cannot tell speeds apart |
