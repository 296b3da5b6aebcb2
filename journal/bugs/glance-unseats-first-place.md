# A glance pushed out the first place, where more than four were stored

**State:** fixed

**Cost:** none

Found by an independent tester (a model), in random visits to a real cluster. A student had three old places from other browsers and two tabs in one, of which the second played on behind the first.
After a look of two seconds at a link, the first tab's place was no longer offered, and an old one that had been pushed out was back. No release had the bug.

**Cause.** The choice among too many places spares the first. Once a glance was first, it spared none.

**Fix.** It spares the highest-ranked place that is no glance, so glances have no part in it.

**Test.** `Rows.AGlanceChangesNoChoiceAmongTooManyPlaces`.
