# `drain` exits with 0 for an edge that the director cannot hear

**State:** fixed

**Cost:** the drain of an edge that is frozen or switched off fails, although the order is kept. `--no-wait` still acknowledges it

Found while [the same fault for stream servers](drain-misses-unheard-server.md) was mended. The command called such an edge down and exited with 0, and an operator who then stops it cuts its viewers off.

**Cause.** An edge that has lost only its director serves on, and never hears the order. The command took down for empty.

**Fix.** For either role it fails unless the node's machine refuses a connection. It knocks where `convoy lectures` does, as the way through a proxy is never refused.

**Left.** A node that listens on loopback alone is looked for on the command's own machine.

**Test.** `Operations.TheDrainOfANodeThatCannotBeHeardFails` fails without the fix.
