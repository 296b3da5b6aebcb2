# One flood of connections kept every newcomer waiting

**State:** fixed

**Cost:** Availability: beyond 20,000 connections that are neither viewers nor nodes, the oldest of the busiest address is closed. That may be a browser's idle connection.

The documents listed it. Silent connections could take every file, and a newcomer then waited in the kernel's queue behind the
flood.

**Fix.** A limit for each address would refuse a campus or a proxy. So strangers have one limit together, and the address that
holds the most gives up its oldest connection. Unfinished handshakes now go in the same order. An IPv6 network of 64 bits counts
as one address.

**Tests.** `Flood.OfConnectionsClosesItsOwnOldestAndNobodyElses` and `Flood.OfConnectionsLeavesFilesForTheNodeAndForANewcomer`
failed before the fix.

**What stays.** A flood of whole requests still takes the time that newcomers would get, though none of the viewers'. The ten
minutes that a launch is accepted past its `exp` are the promised tolerance between clocks. The edge now also checks the age of
the login: see [launch-needs-no-login](launch-needs-no-login.md).
