# A restore dropped places that did not fit, and did not say so

**State:** fixed
**Cost:** `restore` prints students' ids

Found by an independent tester (a model). A student had four places in the backup and one in the new store. Another tester found, as `restore-calls-older-places-later`, that it blamed later places where the store had only earlier ones.

**Cause.** The report looked only at each record's first place.

**Fix.** It names every place that does not fit, the backup's or the store's, by student, lecture and frame.

**Tests.** `Restoring.NamesEveryPlaceThatDoesNotFit`, `Restoring.NamesAPlaceOfTheStoresThatALaterOnePushesOut` and `Restoring.DoesNotCallTheStoresEarlierPlacesLater`.
