# Small faults of the student's pages

**State:** fixed
**Cost:** none

Found by an independent tester (a model).

| What showed | Fix | Test |
|---|---|---|
| At 568×320 the transcript opened below the picture, with no line in sight | In a low frame it opens beside it | "a phone on its side shows lines of the transcript" in `web/test/browser/screens.test.ts` |
| Nothing said that a lecture may have more than five matches | Five are followed by a pointer to the transcript | "a search says where a lecture's further matches are", there too |
| On a network that refuses WebSockets, with no HLS, the player blamed the service | It looks as it does for HLS, and names the network | "where there is no HLS, …" in `web/test/browser/fallback.test.ts` |

The tester also expected lectures that no teacher has ordered to go by release. They stay in the order in which they were added, so that putting one off does not move it.
