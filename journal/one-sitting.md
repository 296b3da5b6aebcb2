# One sitting for both ways of playing

## The problem

The web player plays from a WebSocket, or falls back to HLS in the browser's own player. The two shared a `Saver`, but each had its own rules around it: what a press is, which place a viewing continues, when the places are read again, where a stamp comes from, when a token is renewed, and what becomes of a last save.
An independent tester (a model) compared the two, and found nine bugs. In each, one way of playing was right. Others had been mended one at a time before.

## The options

| Option | Verdict |
|---|---|
| Mend each copy | It had been done before, and each rule would still have two homes |
| Let HLS drive the WebSocket's `Viewing` through a pretended feed | That class is mostly about buffers, bookings and recoveries, none of which HLS has |
| Save everything over HTTP | A recovery carries its save, so that frames wait for one round trip. And a request every 5 s costs more than a message |
| **One `Sitting` that outlives both** | Chosen |

## The design

`Sitting` has the student's place in one element: the start, the kept place that it continues, the device, the stamp, the other places and the token. `Session` and `PlainPlayer` only tell it what the student and the screen have done, and the first hands it to the second.
While it has no viewing with a WebSocket, a `PostedViewing` saves. A viewing that has one posts too when no edge can be reached, or its recording is replaced. Last saves of both kinds wait in the page's `Departures`.
When the element loads again, for the way back from HLS or for a new cut, the new sitting takes over the old one's saver.

`PlainPlayer` now runs in Node.js against a model of a `<video>`, so its rules are tested in virtual time.

## Wrong guesses

- After a trim, a connection for saving could name no recording. But it names a rendition, which a new recording may lack, and "not found" then hid the offer to play the new one.
- Posting a save once it was due seemed enough on a network that refuses WebSockets. Each round's `recover` takes the save with it, so it never fell due.
