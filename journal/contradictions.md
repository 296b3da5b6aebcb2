# Where the manual contradicted itself

An independent tester (a model) listed these at 69cf4110. Where two statements differed, the product was to keep the stronger, unless the text was a plain slip.

| Row | The stronger statement | Outcome |
|---|---|---|
| V17 | Streams run at most 4.5% fast | [The product keeps it](bugs/steering-passes-stated-limit.md) |
| K17 | A position past the end is saved as the length | [The text was stale](bugs/K17-position-past-the-end-is-kept.md): cutting it short lost places |
| X24 | Viewers go back only with no quorum | [The product keeps it](bugs/seed-1402572.md) |
| X25 | Five replicas outlast two old disks | [No store can](bugs/K1-two-old-disks-lose-a-save.md). The text says so |
| X26 | A severed zone's viewers are saved again within 3 s | **Not kept** on a busy cluster, where offers are spread over 4 s. It is a known issue |
| X27 | Play always plays and saves | A slip: it was about other devices. Nothing is saved with no quorum |
| X28 | No place is lost | A slip: promise 4 keeps four |
| X29 | No upgrade breaks a promise | Kept from 0.5.0 on. [It cannot be for 0.4.0](bugs/K68-upgrade-stops-saving.md) |
| X30 | All earlier releases' positions open | A slip in the weaker text: 0.1.0's are read too |
| X31 | No request waits for the director | [An edge with no map serves alone](bugs/K45-edge-without-director-refuses-all.md), but first waits a moment for one |
| X32 | A stale map breaks no promise | **The text was weakened:** it costs streams, which promise 5 bounds. Merging across edges needs a director |
| X33 | A used or voided token is refused everywhere | [Partly kept](../docs/security.md#what-is-not-protected) |
| X34 | Only edges' ports are public | A slip: teachers reach the studio |
| X35 | The package describes eight nodes | A slip: nine |
| X36 | `convoy status` shows each node | **The text was weakened:** studios are no members of the cluster, and only the alerts watch them |
| X37 | Only studios write to the library | A slip: the commands do too |
| X38 | Uploads stay hidden, and a removal can be undone | Both are of the teacher's page. The other texts are of HTTP and the command, and now say so |
| X39 | Only teachers see unreleased lectures | A slip: so do the operator's `preview` tokens |
| X40 | An id is never reused | [Partly kept](bugs/K20-restore-while-down-reuses-id.md) |
| X41 | Ingest keeps everything, or warns | [Partly kept](bugs/K5-zeroed-sound-passes-in-silence.md) |
