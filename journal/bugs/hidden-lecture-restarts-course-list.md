# The page after a hidden lecture began the list again

**State:** fixed

**Cost:** `before` may now get 409, and a program must then ask for the first page again

An independent tester (a model) found it. With `order=course` or a `title`, the earlier page came twice.

**Cause.** For a lecture that was not listed, `before` fell back on the order by id.

**Fix.** A hidden lecture keeps its place in its course's order. In a search its place would tell of its title, and a removed lecture has none. The edge then answers 409, and the course's page begins again.

**Test.** `LectureSiteTest.ThePageAfterAHiddenLectureRepeatsNone`. `PagingTellsNothingOfAHiddenLecturesTitle` now compares whole answers, as they are no lists. No test covers the page's second try.
