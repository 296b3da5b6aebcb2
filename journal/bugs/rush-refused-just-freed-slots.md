# A rush is refused slots that merges have just freed

**State:** open

**Cost:** a few refusals, with up to 2% of the slots free beyond the reserve

[The audit's `burst`](../last-check-0.5.0.md) found it several times: refusals with 938 of 1,000 slots taken, where newcomers may have 950 and the check wants 940. We had blamed its sampling.

**Cause.** It is real. The simulated cluster, read every 5 ms, refused a start at 937, 936 and 932 with three seeds. The edges' last views before those refusals added up to 948 to 950.
An edge adds its own opens at once, but hears of freed slots only with each server's next message, 40 ms or more apart. In a rush, merges free slots in every one of those intervals.

**What failed.** We let an edge also ask a server that seems to be one slot short, since the server checks again. Starts were still refused at 936, and refusals rose from 16, 22 and 28 to 29, 36 and 29.
Any count of other machines' slots is old when it is used. Holding every such start until each server has spoken again would narrow the gap, and was not built.

**So the audit's `burst` can still fail** by this alone. Its limit is unchanged.

**Test.** `KnownBug.ARushIsRefusedSlotsThatMergesHaveJustFreed` is expected to fail. It also checks that 97% of the newcomers' slots are taken at each refusal, that no promise breaks, that nobody is refused after the rush, and that all play once the longest wait is over.
That is 4.5 s: an edge calls those who wait only when others leave its list, so its last may wait beside free slots.
