# Showing what a player would

**Problem.** Ingest left turning and edit lists to FFmpeg 5.1, and took colours from the headers. [Turned pictures that change size](bugs/rotated-size-change-garbles-picture.md),
[later HDR](bugs/later-hdr-washed-out.md) and [files with several edits](bugs/edit-lists-are-misread.md) came out wrong, mostly with no warning.

## Looks

The survey already decoded every key frame, for its size. Now `ffprobe` does, and also gives its colours and matrix. Only if they differ does FFmpeg make a second pass, for their times on the lecture's clock.

| Option | Outcome |
|---|---|
| Let FFmpeg start its filters afresh at each change | Not tried again: it drops the picture that they hold, which may be a slide of minutes, and builds the same conversion anyway |
| One chain for each look, fed only its own pictures | Not built: `interleave` and `concat` hold a chain's pictures in memory while another has none |
| Every picture through every chain, and `overlay` picks by time | Chosen. Memory is bounded, and a file with one look has the graph that it had. Time grows with the looks, so four are kept |

A wrong guess: that the padding to the lecture's length could stay behind the chains. After `overlay` it gave 201 frames for 200, so it now comes first.

## Edit lists

The first design kept FFmpeg's cuts, dropped what it read in blanks, and stretched time where the speed changed. It passed the testers' cases, which judge whole seconds.
Then a recording whose brightness counts its frames showed FFmpeg to shift each passage by 0 to 2 frames when there are B-frames, by where it begins. Passages overlapped, frames of a blank leaked out, and a held picture was lost.
With slides, 2 frames may be minutes. FFmpeg also begins a passage at the next picture, and not with the one that is showing.

So FFmpeg now makes no cuts. A copy of the file gets a list that reads the track from its first sample, once more wherever the original goes back, and those passes are exact. Filters then place the passages:
a picture that is cut out gets the time of the next passage's beginning, where only the last of them survives. Sound is cut to the sample.
`-ignore_editlist` would spare the copy, but holds for all tracks, and cannot go back. The price is the copy, and decoding what is cut out. A late start with one plain cut, which nearly every MP4 file has, takes the old way.

`atempo` lost the last quarter of a second at a quarter of the speed, until the padding came before it.
