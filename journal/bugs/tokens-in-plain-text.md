# An edge took tokens in plain text from any network

**State:** fixed
**Cost:** such a set-up needs `tls.allow_plain_text`

An independent tester (a model) started an edge on `0.0.0.0` with no certificate and no proxy. It served, and logged no warning. A studio did the same.

**Cause.** Nothing compared the address with the TLS settings.

**Fix.** Both refuse to start, and name the settings.

**Test.** `ConfigTest.NoTokenTravelsInPlainTextBeyondLoopbackUnlessASettingAllowsIt` and `Operations.ANodeThatCannotWorkSaysWhy`.
