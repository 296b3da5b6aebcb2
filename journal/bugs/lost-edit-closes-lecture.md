# An edit that lost a race closed the lecture for half a minute

**State:** fixed
**Cost:** none

An independent tester (a model) found it. Two commands took a lecture out of one course at once, and one rightly failed. Every edge then refused the lecture to its other courses for 32 s.

**Cause.** [The log named a closing edit](lagging-read-keeps-lecture-open.md) even if its conditional write had lost. No description ever had that edit, so nodes took every read for a lagging one.

**Fix.** The log names it only once it is known to be made. A write whose answer was lost, and that another edit followed, looks like a loser at first. Its edit is named when the next read shows it.

**Tests.** `test_nodes_await_no_closing_edit_that_lost_a_race` failed without the fix. `test_nodes_await_a_closing_edit_that_only_seemed_to_lose_a_race` guards the lost answer.

**Since.** [One order for edits](../order-of-edits.md) has replaced this mechanism.
