# Changed tests of ingest and the library

| Test | Old | New | Why |
|---|---|---|---|
| `ADeadChannelGetsTheOthersVoice` | Expected a warning of zeros on two undamaged WAV files | Allows no such warning. It runs the same sound as FLAC, and as WAV with one step of hiss | Exact zeros in WAV are [the very bytes of a hole](bugs/K5-zeroed-sound-passes-in-silence.md), and still draw the warning. The assertions are the earlier ones again, but the inputs are not |
| `AChannelMayDieOverAHundredTimes` | The same | The same sound as FLAC, with only the warning about channels | The same |
| `test_a_restored_bucket_counts_from_its_new_generation` | Took 503 for 20 s after any node gave advice | Once the edges themselves give the advice, the first answer must be 404. Before that none may be 200 | The 503 came of an edge that had not looked yet |
| `test_figures_agree_with_a_replayed_trace_though_the_studio_was_frozen` | Read no figures during filing | Reads them throughout, and none may exceed the truth. Five or more late students then release what was held back, and the totals must agree within 2% of the first students' | A reading holds back a span's last few students, by design |
| `LaggingStoreTest` | Its store overrode `stamps` | It overrides `stamps_in_steps` | The scanner calls that now |
