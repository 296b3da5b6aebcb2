# Any small trouble let a drain leave only a keyless edge

**State:** fixed
**Cost:** a new field in a node's report

An independent tester (a model) found it, in trying [a fix](drain-leaves-keyless-edge.md). One damaged description made every edge impaired.

**Cause.** A node was impaired or not, with no degrees.

**Fix.** A trouble that locks students out is graver than any other. Demanding the same words of both nodes would have refused the drain of the keyless edge itself.

**Test.** `Drains.LeaveNoLoadToANodeThatIsWorseOff` has the case, and failed without the fix.

The script and its control exit 0.
