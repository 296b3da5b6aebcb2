# Posting a launch again undid a sign-out

**State:** fixed
**Cost:** none

An independent tester (a model) found it. A teacher who had been signed out got a new token from the launch that he had used before.

**Cause.** The token was dated when the launch was posted.

**Fix.** It is dated at the launch's login, whose time an edge seals, and the launch is refused if that is before a sign-out. A record of used launches would need a quorum. The platform's own date may be ten minutes off.

**Test.** `CoursePlatform.ALaunchFromBeforeASignOutCannotBePostedAgain`. It fails on 0.5.0.
