# A replica that had been down brought back places that were left

**State:** fixed

Found by an independent tester (a model), on a real cluster. A student reloaded 14 times while one replica was down. When it returned, a hidden place was offered and a good one was pushed out. A retried pause did the same after 16 reloads.

**Cause.** A record kept 16 marks, but a merge kept every row, so an old copy's rows lost the marks that hid them.

**Fix.** A row notes itself that it was left. Beyond 64 rows, a floor that never expires removes the oldest.

**Tests.** `Rows.APauseIsNotBroughtBackByItsRetryAfterAnyNumberOfReloads`, `Rows.AViewingWhoseRowWasRemoved…`.
