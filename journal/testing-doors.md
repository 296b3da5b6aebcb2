# Trying libraries, links, closed defaults, buckets and ingest as an operator

An independent tester (a model) ran the real programs, following only the manual, as a new operator and as one who upgrades from 0.6.0.

## Found

| Fault | State |
|---|---|
| [`lectures restored` vouched for erasures that it did not know](bugs/restored-vouches-for-unknown-erasures.md) | Fixed |
| [With the library mounted nowhere, status showed no trouble](bugs/status-silent-when-no-library-is-mounted.md) | Fixed |
| [A dropped description lost the recording](bugs/dropped-description-loses-recording.md) | Fixed |
| [A restore can reuse an id that no node had seen](bugs/restore-reuses-id-that-no-node-saw.md) | Open |

## Tried, and right

| Area | Steps |
|---|---|
| `up` and `ingest` | Ingest with no cluster, a stopped one and a running one. `begin` and `found` twice. No file that it wrote is open to other users |
| Upgrade | A folder of 0.6.0's `up` with lectures, an erasure, a sign-out and a backup. Ingest before the first start. Its library put back after edits and additions |
| A library's restore | An edit, a closing, a deletion and additions since the backup. Edits and ingests before `restored`, with the cluster up and down. `restored` twice |
| The packaged settings | Nine nodes and `run-etcd`, started by hand. `found` with a replica missing. Ingest before `begin`. A list that was killed and repeated. etcd refuses a client with no certificate |
| Refusals | An edge on `0.0.0.0` or `[::]` and a studio without TLS, a director without etcd's certificate, LTI without deployments. Each names its setting |
| Links | A link at the edge's lists, the studio and an admin port. A token or a sign-in as a link. A retry, a second use and a changed seal. All replicas' and the edge's disks lost, then `found` and `restore`: used and unused links are refused, and sign-ins go on |
| Lost disks | `up` with empty replicas founds nothing, and status and commands name `positions found` |
| Sick nodes | A replica that stops for 800 ms every 2 s is named. An idle stream server is not, as the manual says. A dead etcd is a trouble |
| A bucket | Writes of frames, an index or a poster that are answered and dropped: the command fails, and the lecture stays whole. A description with a changed bit is sent again |

Twelve recordings were ingested, exported and sampled. In ten, brightness and pitch tell the source's second, and the edit lists have reordered and repeated cuts,
a blank, speeds of 2, 0.5 and 0, unlike lists for the two tracks, an edit past the end, an empty edit and a rotation. Each came out as its list says. FFmpeg 5.1 itself agrees, except
that it ignores speeds and shows a picture in a blank. Two more change size, pixel shape, range, depth and matrix: their colours are within 4 of FFmpeg's, and their shapes are kept.

The seven scripts for missing disks, expired tokens, spent links, deployments, plain text and search all exit with 0. Those for deployments and for a link after a restore were adapted to the new steps.

## Rough, but no loss

- After `up` has added `etcd.allow_open`, 0.6.0 refuses that folder's settings until the line is deleted.
- An upgrade leaves the old rights on files that 0.6.0 wrote in `data` folders.
- `convoy links --refuse-until none` after a restore opens used links again, and does not say so.
- A dropped write of a file is reported as the store's 404, without the file's name.

## Not tried

The package under systemd, a browser, a real LTI launch, HDR, sick edges under load, and a library of 0.5.0.
