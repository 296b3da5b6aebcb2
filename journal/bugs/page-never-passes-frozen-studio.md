# Behind nginx, the teacher's page never got past a frozen studio

**State:** fixed
**Cost:** the proxy's settings must be written again. The page takes twice as long to say that its only studio is frozen

An independent tester (a model) found it. With one of two studios frozen, all four saves in 90 s failed.

**Cause.** The page gives up before nginx does, nginx forgot a request whose client had left, and the page tried its one address once.

**Fix.** nginx keeps such a request until its own time limit, and chooses the studio with the fewest requests. The page asks a silent address twice. Shorter limits in nginx would have cut off other clients' slow requests. A request is still nginx's only probe, so one now and then waits at a frozen studio.

**Test.** `TwoStudios.AFrozenOneIsPassedOverOnceAClientHasGivenUp`, and "a proxy that leaves a request unanswered is asked once more" in `web/test/studio.test.ts`.
