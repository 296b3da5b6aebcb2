# The studio

## The problem

Every recording, title and release went through an operator's shell. Teachers need uploads that last an hour on a bad link, and FFmpeg
must then read files from thousands of people. Only the designs in bold were built.

## What release 0.4.0 makes of a trim

It passes over fields that it does not know, and drops them when it edits.

| Design | Verdict |
|---|---|
| New fields in format 2 | An old edge serves the trimmed part, and an old command undoes the trim |
| Also write strict values into the old fields | No old field can say where a lecture starts, and an edit still drops the rest |
| Always format 3 | A lecture that an operator adds during an upgrade plays only on new nodes |
| **Format 3 once a teacher has decided something** | Old nodes leave that lecture to others. The old `lectures edit` answered "it has format 3" |

## A trim

| Design | Verdict |
|---|---|
| Check the bounds wherever a frame is sent | It adds to the hottest path, and running streams need a new way to end |
| Encode the first seconds again, for an exact start | A second set of files, and an undo that is more than one write |
| **Start on a key frame, and give the trimmed lecture another `recording` number** | No lead-in can reach before the start. Streams stop, and players look again, by the code for replacements. The edge changed in four lines |

The start moves later, never earlier, as a teacher trims to hide something. Captions and the poster are cut at the edit, into new files, so the site and
the search need know no trim. A cue that straddles a bound goes.

## Uploads

| Design | Verdict |
|---|---|
| Append to one local file | Only that studio can resume it, and a bucket cannot append |
| S3's multipart upload | Parts must have 5 MiB, so the bytes before a break are lost. A folder needs a second design |
| **Parts named by their offsets, each written only where there is none** | One design for both. The parts are the original, so nothing is copied to keep it |

A broken connection may store its last bytes after the client has resumed. The new request then finds a part that is a prefix of its own, and goes on after it.

The edges' HTTP server holds a body in memory, on the thread that decides. The studio has its own, from Beast's parser with a thread for each connection.
Over loopback on three shared cores, 1,500 MiB went in at 474, 631 and 290 MiB/s. `dd` with a sync for each 8 MiB, run in turn with it, gave 222, 1,707 and 599: the disk was
too noisy for a ratio. The studio's peak memory was 55 MiB after 32 MiB, and the same after those three.

A claim on a conversion only saves work. What makes one lecture is that its id is written to the upload's record first, and the library creates an id once.
The id is claimed late, because nodes take a claim in an empty folder for a disk that is not mounted.

## Confinement

| Design | Verdict |
|---|---|
| Only FFmpeg's list of allowed formats | It was there, and does nothing against a bug in a decoder |
| bubblewrap | Least code. But it needs namespaces and mounts, which the package's units forbid |
| A unit of systemd's for each conversion | It needs privilege, and `convoy up` has none |
| **Landlock, and a seccomp list of allowed calls, applied by the process itself** | It binds root too. It ran as root, as an ordinary user, and under the package's unit on Debian 12's own kernel in QEMU |

All of ingest runs inside, as Convoy's own parsers read the file too. The studio takes only files, chapters and a digest from the result, and never courses or a release.
A clip of 2 s took 1.31, 1.15 and 1.13 s confined, and 1.21, 1.05 and 1.61 s by `convoy ingest`.

A wrong guess: that 8 GiB is plenty on any machine. FFmpeg's threads follow the cores, and on 12 a 4K clip already failed under 4 GiB. With four threads for
each decoder and encoder it passed under 2 GiB. A large machine should run more conversions at once.

Those limits are for each process and each file. The studio [watches the sums](bugs/K32-conversion-fills-disk.md).

## A copied course

| Design | Verdict |
|---|---|
| The platform's history of a course, or the lecture in a link | Whoever edits a course can write those |
| The page keeps the old course's token | A frame may have no storage, and a shared browser should keep no teacher's token |
| **The studio notes which courses a teacher has opened, until those tokens expire** | It works across frames and devices, and a sign-out voids it |

Deep Linking and a copy were tried in Chromium against WordPress 6.1 with ceLTIc's LTI Platform 2.3.2, where a post is a course. It accepted the signed answer by the
published key, and wrote a link. That link played for a student, was refused in a copy of the post, and played there after the press. The request was opened by its
address, and not from WordPress's editor.

## A large upload

In one request each, 32 MiB and then 4,300 MiB left the studio's peak memory at 60 MiB. A video that was padded to 2,150 MiB was also converted, at a peak of 77 MiB.

Raw 1080p video of 193 s and 20,027,454,789 bytes went into a folder once, in requests of 64 MiB, on three cores of a busy machine. The studio was killed half way, and the next went on from the acknowledged byte.
Sending took 4.4 minutes and converting 3.7, with a progress of 0 for the first three, while the file was copied and surveyed. The studio's peak memory was 141 MiB, and the disk held the file twice.
All 2,388 parts had the sender's CRCs, the lecture played, and `lectures remove` left 9 MiB. It was not tried with a bucket.

## A loss of power

The library was a folder on ext4, in a loop device. Every process was killed, the device's file was copied before anything more could be written out, and the cluster began again on the copy.
Three uploads of 46 MB each met that seven times: after their creation, twice while bytes came, after the last byte, during the conversion, when done, and after the lecture was hidden.
A file that was written without a sync just before was lost each time. No acknowledged byte was, each upload became one lecture with its original whole, and each stayed hidden.
A disk that reorders writes, and a bucket's own server, were not tried.

## A frozen editor, and a full disk

A folder's edits held a file lock, which only its holder's death frees. They now go as a bucket's do: read, edit, and write only if nothing has changed, in the turn that uploads already took.

Even a removal needs a few blocks. Leaving room free is not enough, as others share the disk. So a studio keeps a spare file, and deletes it when the disk is full.
