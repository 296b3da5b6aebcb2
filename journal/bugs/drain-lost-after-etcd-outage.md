# A drain that only its node had heard was lost when both it and the director restarted

**State:** fixed
**Cost:** an undrain that its node has not heard is lost if etcd loses it and the director restarts

An independent tester (a model) found it, in trying earlier fixes. The drain had been ordered while etcd was away, and the command had exited 0.

**Cause.** A restarted node passed on a remembered undrain, but not a drain. That was meant for an undrain that etcd had lost, which looks the same from the node.

**Fix.** The node passes on whichever it heard last, and the highest version stands, as everywhere else.

**Tests.** `Restarts.ADrainThatOnlyItsNodeHeardOutlivesTheNodeAndTheDirector`, which failed without the fix. `ADrainOnTheDiskOutlivesNoUndrainThatTheDirectorsHaveForgotten` demanded the bug, for an undrain
that no command would have confirmed. `AnUndrainThatWasOrderedMeanwhileOutranksADrainOnTheDisk` replaces it, with a confirmed one.

The script and its control exit 0.
