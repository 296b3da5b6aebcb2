# Files that were chosen together were listed in another order

**State:** fixed
**Cost:** an upload's record gains `order`, and a lecture's `order` need not be a whole number

An independent tester (a model) found it. Lectures 01 to 12 came out as 05, 04, 03 and so on.

**Cause.** They were sent at once, and a lecture's order was its id, which it gets when its conversion ends.

**Fix.** The page sends them one by one, and an upload gets its order when it begins.

**Test.** "files that are chosen together…" in `web/test/browser/uploading.test.ts`. It fails on 0.5.0.
