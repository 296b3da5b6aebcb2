# A run that needs nobody present

## The problem

Runs on separate machines lost results and machine time to their own scripts. One night's planned freeze was never made, as somebody had to look up the busiest edge at the right second.
Another left two generators' outputs behind, and `merge.sh` did not finish in the 150 s that it was given. Which machine was to blame was worked out by eye.

## Choosing the victim

Every host gets the whole plan before the start. All must then hit the same node, or the same zone.

| Option | Verdict |
|---|---|
| Name the victim beforehand | It is not the busiest, which the promise is about |
| Each host asks every node, and hits its own if that is the busiest | 200 stream servers have nearly equal loads, so two hosts that ask 100 ms apart kill two or none. Not built |
| One host chooses and tells the others | That host needs a way to command the rest, and may itself be in the lost zone. Not built |
| **Each host stores its own nodes' loads in etcd, and the first choice to be stored holds** | Kept. A fault that follows the loss of etcd's quorum cannot be made |

A planned fault that was not made now leaves the run without a result. Before, such a run could pass.
The first version started one command for each node, so a host with 100 stream servers made its fault 4.4 s late. With one command for all, faults came within 8 ms.

## The verdict's time

We made up outputs the size of the worst night: 50 hosts, 266,000 violations, 188,000 outages and 22,000 stalls. They take 32 s on four cores of a busy machine, with 93 s of processor time.
Most of that is `convoy report` reading JSON, so its runs now overlap, and the whole is read once less when no player is distant. A stall is found by bisection, and a machine's usual packets are summed once a second and not once a stall.
We did not time the old script on these outputs. The rule is unchanged.

## The machine at fault

The probe sees paths, and a path has two ends. A stall goes to the end whose own timer was late, or else to the one with more paths in trouble at that moment.
The verdict does not use this.

## What it leaves

Stalls that begin after the trace's end explain nothing, although viewers are judged until they stop, which is up to 9 s later on release night.
Their violations are listed under "(no stall)". That errs towards failing a run, so we left it.
