# nginx did not pass over a studio that answered 503 to a POST

**State:** partly fixed
**Cost:** the proxy's settings must be written again. A creation without a `key` that is sent again may leave an empty upload

An independent tester (a model) found it. With one of two studios failing, 10 of 20 creations of an upload got 503.

**Cause.** nginx counts a 503 only if it may send the request to another server, and by default it may not with a POST or a PATCH.

**Fix.** It may now, as changes name their revision or offset. A body that nginx has begun to stream cannot be sent again, so its 503 still goes uncounted to the client, which must retry.

**Why that stays.** nginx has no copy of bytes that it has passed on. To hold an upload's body first would put up to 50 GB on the proxy's disk, and lose all of it at a broken connection.
A tus client goes on with a `HEAD`, which nginx does take to the other studio, and counts. So the cost is one retry, and no byte.

**Test.** `TwoStudios.AChangePassesOverOneThatHasLostItsLibrary`. `TwoStudiosBehindNginx.KnownBugOnlyTheClientCanTakeAnUploadsBytesToAnother` shows what is left, and the retry.
