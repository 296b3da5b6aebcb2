# Smaller faults of studios and of the bucket's client

**State:** fixed

**Cost:** help that is broken off for a new upload loses the pieces that it was making

An independent tester (a model) saw each once, or found it by reading.

| It showed as | Cause and fix | Test |
|---|---|---|
| A new upload waited 43 s, and a dead studio's 57 s, beside a studio that was making pieces for another | A helper looked for no work. It now stops at the second look that finds some | `test_a_studio_that_helps_another_turns_to_a_new_upload` |
| A trim that sent back its moved start got 409 when it was repeated | The repeat reset how far the start had been moved, and so differed from the lecture. A request for an earlier revision now leaves that alone | `test_that_caption_also_outlasts_a_new_end` |
| After the restore of a backup with no lectures, a running studio refused everything | Its scanner took that for a missing disk. It now scans afresh in a new generation | `test_a_studio_that_keeps_running_takes_a_backup_with_no_lectures` |
| Three SIGTERMs to all of a studio's processes failed an upload "for want of memory" | Any signal counted against the upload. A request to stop no longer does | `WatchedRun.TellsARequestToStopFromOtherDeaths`, `Program.ThatIsKilledHasNotRefusedItsInput` |
| A host in FIPS mode could write nothing to a bucket | OpenSSL gives no MD5 there. It now comes from a context of its own | `Md5.CanBeTakenOnAHostInFipsMode` |
| The finding `no_room` stayed while the upload was converted | It is now shown only while the upload waits | None |
| A studio with a full disk deleted the pieces in the bucket, and sent the helpers away | That makes room only in a folder, and is now done only there | None |
| MinIO's `SlowDownRead` was not outwaited | Only the code `SlowDown` was known. Now any that begins so is | None |

**Left.** Two studios can each make an upload for one `key`, if they are asked at the same moment. An id that is derived from the key would mend that, but a key that is used again after its record has gone would then write to a lecture's original.
A name that gives a few of many addresses still costs the kept connections each minute, as nothing tells that from a move.
