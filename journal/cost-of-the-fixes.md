# What the fixes cost in speed

`convoy bench --from 25 --to 55` on the first 55 s of `steady-study` at a scale of 0.4, seed 7. 3915fcf and eeeb2d1 took turns, three runs each, on 32 cores
of an AMD EPYC that ran nothing else. The later commit has the fixes to the store, the edge, the judgement of links and HTTP's limits. No run had a refusal or a violation.

| | 3915fcf | eeeb2d1 |
|---|---|---|
| Streams per playing viewer | 0.315, 0.324, 0.315 | 0.313, 0.317, 0.320 |
| First frame, median, ms | 5.3, 5.4, 5.3 | 5.6, 5.6, 5.6 |
| First frame, p99.9, ms | 8.8, 9.5, 9.5 | 10.0, 10.0, 10.6 |
| Save, p99.9, ms | 27.4, 27.6, 27.4 | 27.6, 27.5, 27.9 |
| Processor seconds, players included | 252, 273, 243 | 274, 261, 263 |

A first frame is about 0.3 ms later, and we did not find which fix did that. The processor's median is 4.5% higher, within the old range.

The same again with cbd30a1, which adds bookings, relayed saves and the new booking of links. Again no run had a refusal or a violation.

| | 3915fcf | cbd30a1 |
|---|---|---|
| Streams per playing viewer | 0.317, 0.316, 0.322 | 0.315, 0.313, 0.311 |
| First frame, median, ms | 5.4, 5.4, 5.4 | 5.4, 5.5, 5.5 |
| First frame, p99.9, ms | 8.7, 9.0, 9.2 | 9.4, 9.5, 9.7 |
| Save, p99.9, ms | 27.5, 27.4, 27.5 | 27.5, 27.4, 27.6 |
| Processor seconds, players included | 263, 261, 260 | 256, 251, 255 |

These players are on loopback, so they do not show that distant viewers now merge more slowly, nor that a full link admits fewer.

Not timed, though each may be slower: `restore`, a replica's start, salvage and `add-shard`; ingest and lists, which read whole files; scans of a media folder; cold starts from a bucket; bursts of connections.

The store's random storms now catch two planted bugs later: `kIgnoreCrashVectors` at seed 184, where 3915fcf needed 10, and `kIgnoreGaps` at seed 252, where it needed 16. We did not find out why. Under the
sanitizers the second takes about seven minutes, and is CI's slowest test.
