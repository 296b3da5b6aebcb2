# Nodes kept a bucket's old address, and a silent name server stopped every request

**State:** fixed
**Cost:** a change of addresses closes the idle connections

An independent tester (a model) found it. After the name had moved, nodes asked the old gateway for ever. With the first of two name servers silent, no request ever went out.

**Cause.** Polls kept each connection alive, so the name was never looked up again. The 2 s for connecting included the look-up, and the resolver waits 5 s for each server.

**Fix.** Look-ups run in the background, and a connection lasts only while its addresses do. [The design](../bucket-troubles.md) has the options.

**Test.** `AddressesTest`.
