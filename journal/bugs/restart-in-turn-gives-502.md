# Restarting two studios in turn behind nginx gave a 502

**State:** fixed
**Cost:** the proxy's settings must be written again

An independent tester (a model) found it. One studio had been ready again for 15 s when the other was stopped.

**Cause.** nginx still passed over the first, and spent both tries on the other: as itself, and as its own backup.

**Fix.** With N studios it has 2N − 1 tries, which reach every one.

**Test.** `TwoStudios.TheyCanBeRestartedInTurn`.
