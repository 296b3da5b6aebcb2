# `export` lost overlapping cues, and changed braces and backslashes

**State:** fixed
**Cost:** an export's cue times are rounded to 10 ms

An independent tester (a model) found it. Of two cues that began together one lasted a microsecond, and `C:\New` got a line
break.

**Cause.** MP4 shows one cue at a time, and FFmpeg's way from WebVTT leads through escapes that its encoder does not undo.

**Fix.** Convoy writes the SubStation script itself. Overlapping cues are cut at each change and shown together. An order
that does nothing follows each brace and backslash.

**Test.** `ExportTest.KeepsOverlappingCuesAndEverySign`. It failed before the fix. The script and its control exit 0.
