# Tests changed when founding became the operator's

| Old | New | Why |
|---|---|---|
| Every harness of real replicas waited for them to found a store | It runs `positions found` at the first start, and after a test has deleted every disk | They found none by themselves |
| `KnownBug.ClearedNodes…FoundAnother`, two tests, expected a wrong answer | `StrayStore.IsNotFoundedByClearedNodes…` expect a refusal | The bug is mended |
| Harnesses started edges and stream servers with no `data`, and ingested into bare folders | They give the folder, and make `lectures/` or run `lectures begin`. With no node they pass `--not-restored` | Each is now refused |
| `KnownBugOneOldLibraryClosesAnothersLecture`, `test_known_bug_a_closing_in_a_backup…` and `test_known_bug_an_id_is_used_again…` expected the bug | Tests of the same stories expect a refusal | The bugs are mended |
| The end of `NoGenerationLetsADescriptionFromBeforeAClosingBeServedOrEdited`: any later closing let the old description be served | It stays refused. `tests/library` shows that `restored` brings it back | That was the bug of the edited backup |
| `AnOlderCopyOfTheFolderCountsOnlyInANewGeneration`: any edit brought the closed lecture back | A plain edit does not, and one with a new lineage does | The same |
| `AReplacementByTheLastRelease…`, `AnEditByTheLastRelease…` and `ALectureIsRefusedAfterMoreEditsByTheLastRelease…` placed edits by 0.4.0's command | `ADescriptionWithNoNumberIsServedOnlyWhileNoClosingIsKnown` | That command is no longer supported. The new rule refuses more |
| Two assertions that a description is written as 0.4.0 reads it | None. The stored samples of every format are still read | No such node can run |
| `AWriterThatFreezesWhileItClearsDraftsHoldsNobodyUp` held `drafts.lock` | It holds the one lock file that is left | The other was for writers of 0.5.0 |
| The four tests of `OrderlyStop`, and the planted bug `InheritUncopied` | `ThreeReplicas.AReplacedPeerAndAnOldDiskDoNotServeTheOldLayout`. The storm draws the same stops, which name no heir | [Heirs are gone](bugs/isolated-heir-serves-old-layout.md) |
| The storm under clock steps drew no `add-shard` | It does | An added shard no longer believes a jump |
| `OldFolder.ConvoyUpStartsItAsItIsWithEveryPosition`: the config file keeps its bytes | It keeps every setting, and gains `etcd.allow_open` alone | Commands now refuse an open etcd without it, so `up` writes the file anew |

The script of the open bug K45 and the audit's `damaged-lecture` ingest before their clusters start, so they now pass `--not-restored`. The script still shows the bug, and its control still passes.
