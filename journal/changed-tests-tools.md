# A second reading of the changed tests of the commands, the studio and ingest

An independent tester (a model) read the diffs of efadf825..07468390, and ran none of the tests.

| Test | Verdict | Why |
|---|---|---|
| `StoreCommands.AnOutdatedCopy…` | Stricter | It wants the erasure done, exit 2 and the reason |
| Two `SignIns` tests of a lost store, and `ARestoreThatAsksAboutClocks…`, now with `--refuse-until none` | Sound | Without it the founding would make them pass for nothing |
| `SignIns.AfterARestoreIntoTheSameStoreANewLinkOpensWhateverItsDate` | **Weaker** | Its last check was that a link opens though "the store's clocks are ahead of the platform's". A new cluster now fails that, and the added line hides it. See [the bug](bugs/fast-clock-at-founding-refuses-links.md) |
| `RetentionPeriod.ARestoreAndAMove…` | Stricter | It also wants the refusal |
| `ALongerOneTakesEffect…`, `Restoring.LeavesOutWhatHasExpired` | Sound | Same checks, with the consent that is now needed |
| `ClusterHealth.TwoReplicasOfFiveAreNoQuorum` | Stricter | It names the trouble, and wants saving to go on |
| `Stampede.EdgesThatAreAllToldToStop…` (two for one) | Sound, with one gap | Both still want no harm to viewers. Neither checks any longer that the second edge's share rises to 1, and that it turns newcomers away, once the first is back |
| rehearse_upgrade.py: only the old release's fields | Sound | A lost or changed field still fails |
| rehearse_upgrade.py: sends `runs` for Watched | Sound for 0.7.0 | It no longer shows that a lecture which 0.6.0 called watched, with no runs, stays so |
| upgrade.py: any release's name and format | A little weaker | A message that names the wrong release or format passes. Take both from the old program |
| `…finishes_a_deletion_that_broke_off` | Stricter | No other studio can do the work |
| `…a_start_and_an_edit_cost_what_changed` | Sound | Only two more of the studio's timed listings are ignored |
| `…removal_is_finished_after_a_studio_was_killed…`, `…second_copy_stops_an_upload…` | Sound | Only the mocks changed |
| `Program.ThatIsKilled…` | Sound | SIGTERM is now covered too. No test here bounds the attempts at a file that always makes FFmpeg exit with 255 |
| `…that_caption_also_outlasts_a_new_end` | Stricter | Both requests must give 200 |
| `EditListTest.APartThatPlaysBackwards…`, `ChangingPicturesTest.MoreKinds…` | Stricter | A refusal replaces a wrong picture, and the eighth kind is checked |
| `ViewingLogTest.CountsFrames…` | Sound | The leaver is checked after the close, and a new test checks the one who comes back |
| browser/studio.test.ts, first test | Stricter | 5.000 is right for five students |
| browser/studio.test.ts, downloads; teacher.ts `edit`; pieces_test | Sound | No check changed |
| `…slow_caption_file_holds_up_no_other_course` | Sound | A stopped converter is slower than any file |
| `…original_is_on_the_disk…` | Stricter | It wants the order. It does not see whether the rename lies between the two syncs |

Changed but on no list: `test_a_restore_goes_to_its_end_with_no_director` (d1234f1a) uses commands in place of the studio, and `StillSlideTest` has a picture of 236 lines for 234 (168b11cb). Their checks are the same.

## What was restored

- The Stampede pair checks again that an edge's share rises to 1, and that it turns newcomers away, once another is back.
- `SignIns.AfterARestoreIntoTheSameStore…` no longer lifts the cut-off. It uses a link under the founding's cut-off, then dates that back, and wants the restore to leave it exactly there. Its last check cannot hold as it was: a new store now refuses earlier links on purpose, so `found` refuses clocks that are ahead, which has a test of its own.
- The checks of `upgrade.py` and `rehearse_upgrade.py` are as the table says.
