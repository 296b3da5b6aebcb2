# `convoy stats` always failed with an encrypted etcd

**State:** fixed
**Cost:** none

An independent tester (a model) found it. It reported no answer from etcd, and exited 1.

**Cause.** The probe always spoke plain HTTP.

**Fix.** It uses `[etcd]`, as directors do.

**Test.** `EtcdOverTls.ServesOnlyAClientWithACertificateFromItsAuthority`. It failed with the fix taken out.

The script and its control exit 0.
