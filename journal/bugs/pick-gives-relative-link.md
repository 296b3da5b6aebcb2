# A pick gave a link with no host

**State:** fixed

**Cost:** none

An independent tester (a model) found it. A Deep Linking request with no `target_link_uri` claim yielded `/lti/launch?lecture=100000`.

**Cause.** The path was appended to an empty address.

**Fix.** The link then has no `url`, which leaves the platform the registered one. Its custom parameter names the lecture.

**Test.** `Picking.ALinkHasAWholeAddressOrNone`.
