# In a container, one killed backup made every later one fail

**State:** fixed
**Cost:** none

Found by an independent tester (a model): "File exists", each time.

**Cause.** The partial file was named by the process id, which repeats in a container. **Fix.** Its name is random. A killed backup's partial file is still left behind.

**Test.** `BackupFile.WhatAKilledOneLeftDoesNotStopTheNext`, which failed before the fix. The script and its control exit 0.
