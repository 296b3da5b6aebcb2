# Greeting more newcomers than an edge has time for

**An overloaded edge now goes on admitting. One greeting costs it as much as before.** The generator's side of a handshake is cheaper.

All figures are from cores of a busy 32-core AMD EPYC virtual machine, whose speed changed by a third from minute to minute.

## Where a greeting's time goes

`benchmarks/fanout/greetings.sh` offers newcomers to an edge on one core. Each plays until its first frame, and gives up after 500 ms.
One cost the edge 570 to 860 µs, less when more came. The handshake had 59%, the token 3%, accepting 2.5%, reading the certificate's files 3% and parsing HTTP 1%.
Waking the peer, which loopback charges to the sender, was 13% of it all. Two fifths of OpenSSL's time are the curves, and the rest is spread over its look-ups and allocations.

## Libraries

Microseconds for a full handshake with X25519 and P-256, on three threads, in three runs of `experiments/tls_libraries`:

| Debian 12's | Client | Server |
|---|---|---|
| **OpenSSL 3.0**, with its defaults and two tickets | 739–958 | 392–479 |
| GnuTLS 3.7, with no ticket | 605–633 | 286–301 |
| wolfSSL 5.5 | 468–510 | 382–417 |

With mimalloc, one thread and one run, OpenSSL's server took 268 with Convoy's settings, a tenth of it for the ticket, and GnuTLS's 198. That is about a tenth of a greeting,
for a second TLS library, so OpenSSL stays. Debian's mbedTLS 2.28 has no TLS 1.3. So no library halves a victim's cost, which is left to [standbys](../docs/failures.md#standbys).

| Change | Gain |
|---|---|
| The ticket shares the first answer's packet, a burst shares one look at the files, and no chain is built | None: 931–974 µs a greeting against 942–989, side by side on one core, three times. The profile had promised a tenth. Dropped |
| **The generator's OpenSSL lists only the decoders for a certificate's key** | Decoding was 38% of a client's handshake. A client takes 531–564 µs on three threads, against 799–842 with the process's library. Unshared locks are part of that, and the generator had those already |

## Overload

The edge took its handshakes newest first, but stopped accepting while it was behind. The kernel's queue gives the oldest first, so the work went to those about to give up.

| Edge | Offered a second | Admitted | Their median wait | Runs |
|---|---|---|---|---|
| d56293ab | 2,000 | 1,842–1,933 | 7–428 ms | 3 |
| The same | 18,000–20,000 | 575–756 | 464–483 ms | 3 |
| No handshake for a peer that has closed | 16,000 | 441 | 485 ms | 1 |
| And connections wait as bare sockets, newest first. Beyond 10,000 the oldest is closed | 16,000 | 1,769 | 16 ms | 1 |
| And the kernel's queue shrinks as they fill, in place of closing | 20,000–33,000 | 1,399–1,825 | 70–92 ms | 5 |
| The same | 2,000–2,500 | 1,319–1,620 | 22–38 ms | 5 |
| **And the mistake below mended** | 20,000 | 1,319, 1,886, 1,828 | 47–62 ms | 3 |
| **The same** | 2,200 | 1,857, 1,828, 1,932 | 9–10 ms | 3 |

The aim was 80% of the best at ten times the demand. Those runs kept 71%, 103% and 95%.

Skipping the abandoned gains nothing by itself: the queue then settles where its head is just about to leave. Closing the excess took 15% of the edge's
time in a profile, and grows with the demand. A short queue makes the kernel ignore them, and their TCP tries again after a second.
On loopback the sender pays for an ignored packet, which a real interface would charge to the edge's machine.

**A mistake.** At first the listener passed nothing on while any request was unread. The handshakes then ran dry after each 32, the core idled for up to a tenth of the time,
and just over its limit the edge admitted fewer than the old one. Unread requests now count against the same 32.

## What is left

- Only one core was measured, with no viewers playing on it. A proxy was not.
- Beyond an edge's limit the rest get no answer in time, as a refusal needs a handshake ([K19](bugs/K19.md)).
- For edges that share processors we ran three clusters side by side on five cores, three times. The first frame's p99 was 89–194 ms with one handshake thread
  at nice 10, 73–109 at nice 0, and 62–176 with the steps on the loop. The ranges overlap and no edge failed in these runs, so nothing was changed.
