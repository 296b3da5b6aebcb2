# On a page with many players, some could not start

**State:** fixed

**Cost:** on a page with several players, a start may need a handshake, and only two paused ones fill their buffers

Found by an independent tester (a model). With 20 players and one edge, a start took 45 s.

**Cause.** Each element connected ahead of its play, and stayed connected while paused. An edge allows a student 16 connections.

**Fix.** The page has one such early connection, which any of its players may take. Only the two players that were used last stay
connected once they are paused and saved.

**Tests.** "a page of many players keeps few connections, and each can play again" in `web/test/connections.test.ts` failed before
the fix. The script and its control exit 0.
