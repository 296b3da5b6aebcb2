# nginx redirected the public address to its inner port

**State:** fixed
**Cost:** none

An independent tester (a model) found it. It took `--listen` with another port than `proxy.url`.

**Cause.** nginx's own redirect to the final slash is absolute.

**Fix.** The settings make it relative.

**Test.** `Proxy.RedirectsToThePublicAddressWhateverPortItListensOn`, which failed with nginx without the fix.

The script and its control exit 0.
