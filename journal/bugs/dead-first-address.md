# A host whose first address was silent was never reached

**State:** fixed

**Cost:** Speed, not measured: three more system calls for each dial.

Found by an independent tester (a model). With IPv6 dropped by a firewall, every fetch of the platform's keys timed out. Links
between nodes and to etcd used the same code.

**Cause.** The next address was tried only after an error.

**Fix.** `AddressRace` starts the next address after 100 ms and keeps the earlier attempts, so a slow address is not given up
either.

**Tests.** `Dialling.PassesOverAnAddressThatRefusesAndOneThatIsSilent` tests the new class, so it was not run against the old
code. The script exited 0 with this fix alone, while the keys still came through Convoy's own client.

With the later fixes in place, each script and its control exited 0.
