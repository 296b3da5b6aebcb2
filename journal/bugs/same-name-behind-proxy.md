# Behind a proxy, a second edge of one name was let in

**State:** fixed
**Cost:** a new field in a node's hello. A node that returns within 1 s of a silent death joins 2 s later

An independent tester (a model) found it. The two threw each other off the director, several times a second.

**Cause.** The director compared addresses, and behind a proxy an edge's address is made from its name.

**Fix.** A hello carries a random number for the process. Another process is refused while the holder of the name was heard in the last second.

**Test.** `Directors.TurnAwayASecondProcessOfOneNameAndAddress`. It failed with the fix taken out.

The script and its control exit 0.
