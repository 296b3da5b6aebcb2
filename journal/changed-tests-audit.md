# Checks of the audit that changed

| Check | Old | New | Why |
|---|---|---|---|
| `Recovery.was_held`: a screen that stood only from the viewer's own seek to its refusal has not stalled | If it had over 1 s of video | If it had any video | In `no-buffer`, a seek held a screen that had 0.56 s of video, and the edge died meanwhile. At the refusal the screen went on from its buffer. Its place was acknowledged 17 ms later, and 195 ms before frames flowed. Promise 4 lets a player show its buffer meanwhile, and the judge lets a victim with that much video do so if no seek holds it |

The place must still be acknowledged before frames flow, and a screen with no video is judged as before. `test_judge.py` has a record for each of the three cases, and the two new ones fail on the old judge.

An independent reader (a model) found the change sound, and one older gap that it widens a little. If the seek comes after the fault and the feed ends before it has recovered, no acknowledgement is demanded. That was so already with over 1 s of video.

| Check | Old | New | Why |
|---|---|---|---|
| `Watch.over_cap`, in `damaged-lecture` alone | A server's most streams at once are no more than its slots | The same, less the bare viewers of the small recording whom that server fed | A slot is 1.5 Mbit/s, and that recording has 29 kbit/s. A server of 10 slots fed 8 synthetic streams and 3 of those viewers, by the clients' records, and was said to pass its cap |

Its slots in use, and the synthetic streams that clients saw from it, are held to the cap exactly, as before. `CapTest` has the cases.
An independent reader (a model) found this sound too. Its slack is that it allows for all whom the server ever fed, four at most, and not only those at the peak.
