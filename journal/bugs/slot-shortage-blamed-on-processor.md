# When slots ran out, most refusals named the processor

**State:** fixed
**Cost:** none

An independent tester (a model) sent 6,000 students to a cluster on two shared cores that had slots for 1,000. Over seven refusals in ten were `edge_full`, short of `processor`, with the cores 43% busy. Status said to add cores.

**Cause.** An edge counted a newcomer against its machine's allowance before the start had a slot. So every refusal and retry spent the allowance.

**Fix.** A newcomer counts once admitted. Until then the edge holds one unit of the allowance for them, which a refusal gives back.

**Tests.** `Admitting.AStartThatFindsNoSlotSpendsNoneOfTheMachinesAllowance` fails without the fix. `Admitting.StartsThatWaitForTheirSlotsTogetherDoNotPassTheAllowance` guards the other side.
