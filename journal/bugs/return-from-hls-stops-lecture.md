# In a full cluster, the return from HLS stopped a lecture

**State:** fixed

**Cost:** a return from HLS takes a stream for one more round trip

Found by an independent tester (a model). When WebSockets began to work, the page dropped HLS, and was refused as a newcomer.

**Cause.** A handshake was taken as proof that the usual player could play.

**Fix.** The probe asks for frames, as for a still picture, and HLS plays on until that is admitted. If the usual player is refused all the same, and has not moved a second later, HLS takes over again.

**Test.** `web/test/browser/fallback.test.ts`, "it plays on while the cluster has no room for the usual player" and the next.
