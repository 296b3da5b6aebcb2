# Two kinds of caption file cost the square of their size

**State:** fixed
**Cost:** none

Found by trying 41 files of up to 4 MiB, each of one repeated construct, in a studio's confined process with 2 GiB.

| File | It | Cause | Fix |
|---|---|---|---|
| Carriage returns with no line feed | Ran until its minute was up. `convoy ingest` has no such limit | The search for a line feed began again at each | A run is read once |
| TTML with a language or a ruby part of 2 MB, and deep nesting | Crashed at the cap on memory | Each open element had a copy | Only 16 bytes of either count |

Of the rest, one line of ASS of 4 MiB runs out of time inside FFmpeg, and is refused after its minute. All others took under 4 s of processor time and 450 MiB.

The fuzzers, whose inputs have 2 KiB, found nothing in the studio's routes, tus metadata, chapters, Matroska's elements, MP4's text samples or any caption format.

**Tests.** `CaptionsTest.ALongRunOfReturnsIsReadInOnePass` and `ALongValueCostsNoMoreForEachElementThatInheritsIt`.
`test_each_limit_holds_at_its_bound_and_refuses_past_it`, in `tests/library/test_studio.py`, tries a real studio's other limits, and found no fault.
