# An interim answer was taken for the platform's keys

**State:** fixed

**Cost:** One thread for each fetch. A key set may have 1 MiB.

Found by an independent tester (a model). After `103 Early Hints`, every launch failed. A 301, and a body that ended without a TLS
close notice, failed the fetch too.

**Cause.** Convoy's own HTTP client ends at the first whole message.

**Fix.** The keys come through libcurl, with the same trusted certificates, and redirects only to `https`. The own client is left
for etcd and for nodes.

**Tests.** `Download.*` test the new function, so they were not run against the old code.

**Scripts.** `keys-behind-103` exits 0, and its control 0.
