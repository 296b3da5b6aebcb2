# Any site could post a launch's secret, at any age

**State:** fixed

**Cost:** none

Found by an independent tester (a model). A posted `secret` took the cookie's place. The tester also noted that `state` reached
`Set-Cookie` unescaped.

**Cause.** Nothing checked where the post came from, or when the login was.

**Fix.** A posted secret is taken only from Convoy's own page, by `Sec-Fetch-Site` or else `Origin`. The secret ends in the
login's time, which the nonce covers, and is refused after ten minutes. A `state` may hold only the letters that a login uses.
Signing the state would not have helped, since anybody can log in and get a signed one.

**Tests.** `CoursePlatform.ALaunchNeedsARecentLoginInTheSameBrowser` fails against 3915fcf.

**Scripts.** `launch-needs-no-login` exits 0, and its control 0.
