# After `rewound`, a viewer's pass did not cover them for up to 25 s

**State:** fixed

**Cost:** none

Found by an independent tester (a model). A rewound viewer whose edge then died counted as a newcomer, and went on after 3 to 4 s.

**Cause.** A rewind issued no pass.

**Fix.** The edge sends one just before `rewound`.

**Test.** `Admitting.ARewoundViewerHoldsAPassForTheirNewPlace`. It failed before the fix. The script and its control exit 0.
