# Listening on IPv6 lost the link rate, multicast and local metrics

**State:** fixed

**Cost:** none

Found by an independent tester (a model). The scripts are `ipv6-listen-loses-link-rate`, `dual-stack-admin-refuses-loopback` and
`dual-stack-edge-sends-no-multicast`.

**Cause.** The gauges got the host with its brackets, and an IPv4 peer showed as `::ffff:127.0.0.1`.

**Fix.** Brackets are taken off, and such peers are read as IPv4. A machine with only an IPv6 default route is handled too,
without a test.

**Tests.** `MachineGauges.FindTheInterfaceOfAnyKindOfAddress` failed before the fix. `Http.KnowsALoopbackPeerOfIpv4AtAnIpv6Port`
was written with its fix, and not seen to fail.

**Scripts.** `ipv6-listen-loses-link-rate` exits 0, and its control 0. `dual-stack-admin-refuses-loopback` exits 0, and its
control 0. `dual-stack-edge-sends-no-multicast` exits 0, and its control 0.
