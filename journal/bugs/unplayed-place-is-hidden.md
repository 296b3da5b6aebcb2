# A place that the student had jumped over was hidden as watched past

**State:** fixed
**Cost:** none

An independent tester (a model) found it. With a place at 0:35, a student watched 38 s from a link to 2:00. After a reload, 0:35 was behind the bookmark.

**Cause.** The page took every place before a later one for passed.

**Fix.** `start` says how far the student has played on from each place. One is passed if that is 30 s, or reaches the later place.

**Test.** "watching from a link further on leaves in view the place from before" in `web/test/places.test.ts`, and "a place that was passed or put away waits behind the bookmark" in the browser.
