# One failed read on a studio's disk dropped sound from a lecture

**State:** fixed

**Cost:** the program carries a small library, which it loads into FFmpeg. A statically linked FFmpeg is not guarded

An independent tester (a model) found it. One of FFmpeg's reads failed with EIO. The upload was `done` with 2.5 s of silence and no finding, or blamed the teacher's file. The same cut the sound of an MP4 copy and its HLS.

**Cause.** FFmpeg skips ahead or takes the failure for the file's end, and exits with 0. Two listings were read with a stream whose errors nobody looked at, and a subtitle track that met a disk's error was left out as the file's fault.

**Fix.** Each of FFmpeg's programs runs with `src/adapters/disk_guard` preloaded. It ends the program at the first failed read or write of an ordinary file, and `run_program` throws `MachineFault`. That covers surveys, pieces, subtitles, copies and exports alike. Convoy's own reads throw the same.

Reading FFmpeg's messages was the first plan, and was dropped. Demuxers use "Input/output error" for a file that is cut short too, so a bad file would wait for ever, and `ffprobe` may end a listing with no message.

**Tests.** `Program.ThatFailsToReadAFileGivesNoResultThoughItWouldGoOn`. The tester's script, which fails one read with fanotify, passes for both files.
