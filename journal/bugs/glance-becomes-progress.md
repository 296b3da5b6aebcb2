# A look at a search result became the student's progress

**State:** fixed
**Cost:** a new field in `play`. `/v1/places` gives another place than before if the latest is a glance

An independent tester (a model) found it. After five looks of 2 s, every device's card showed and continued the last look. A link to a lecture's last seconds made it *Partly watched*, and looks at other lectures pushed it out of *Continue watching*.

**Cause.** The course's page went by the first place, which a glance takes.

**Fix.** It goes by the latest place that is no glance, if there is one, and its player asks the edge to continue there with `skip_glances`. Lectures with only a glance come last in *Continue watching*. An embedded player still opens at the latest place.

**Test.** `Saving.AStartMaySkipGlancesIfThereIsAnotherPlace`, "a course's page" in `web/test/sitting.test.ts`, `web/test/progress.test.ts`, and "a look at a search result is not the student's progress" in `web/test/browser/course.test.ts`.
