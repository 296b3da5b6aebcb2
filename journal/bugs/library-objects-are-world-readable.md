# Other users could read originals and summaries

**State:** fixed
**Cost:** a user who is neither the folder's owner nor in its group can no longer back up or copy these

It was a lead of an independent tester's (a model). Outside the package's own folder, which is shut, any user of the machine could read teachers' untrimmed originals, students' summaries and teachers' visits.

**Cause.** They were made with the usual mask, like lectures, which nodes of another user may have to read.

**Fix.** Whoever writes such an object takes other users' rights from its kind's folder, also in a library that an earlier release began, and [so does a studio when it starts](upgrade-leaves-originals-readable.md). [Conversions' folders](converting-original-is-readable.md) are shut too.

**Test.** `UploadsTest.OtherUsersCanReadNoOriginalAndNoSummary`.

**Later.** An independent tester (a model) showed that lectures, hidden ones too, were still open to any user. The program now takes other users' rights out of its mask, so no writer can forget them,
and nodes and commands shut the folders that earlier releases made. `Rights.ALectureIsForItsOwnerAndGroupAlone` tests both.
