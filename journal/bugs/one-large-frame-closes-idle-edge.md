# One large frame in a lecture makes an idle edge refuse every start

**State:** fixed
**Cost:** Classes at different places in a lecture, which meet outsized key frames at one moment, are not foreseen

An independent tester (a model) found it, and wrote this account.

**Trigger** Plain slides show one photograph for 2 s. 122 students watch them on two edges of 50 Mbit/s. One edge is drained.

**Expected** Newcomers get in.

**Got** It refuses 10 of 10 starts (`edge_full`, `short_of: link`) while using 24% of its link. After 40 s everybody leaves. The empty edge, shown as `up 0/147`, refuses for 6 s more.

**Runs** 3 of 3. Without the photograph, nobody is refused.

**Cause** (by reading) `Copies::key_frame_bytes` (`roles/room/link_debt.cpp`) charges every key frame as the lecture's largest frame, which here is twice what a viewer is booked for. Handovers and victims skip the debt's check. `LinkDebt::pay_until` then adds more than it pays, and `owed_` grows without bound.

**How ordinary** Plain use: without any fault, a class at double speed also met refusals.

**Fix.** The debt charges a key frame no more than its viewer is booked for in a key interval, so what is booked always pays it off.
The rest of the largest frame counts only among copies of one and the same key frame, which still limits a class that is in step. It is never added to what is owed.

**Test.** `KeyFrames.ThatAreFarSmallerThanTheLecturesLargestCloseNoEdge`. The tester's script passes.
