# After an orderly stop of the cluster, the remembered map had no stream server

**State:** fixed
**Cost:** a new field in the map. An edge that starts with no director may dial stream servers that are gone

An independent tester (a model) found it, in trying earlier fixes. Stream servers were stopped before edges, and everything started again but etcd. Every play was refused.

**Cause.** The file held the map of the last moment: no stream servers, and every edge draining.

**Fix.** The map says which drains end with their process, and the file leaves those out. It keeps a stream server that has left for 10 minutes, counted while there are others.
Keeping only the last list that was not empty would have left one server. Clearing every mark would have put streams on a drained server, as only edges enforce that.

**Tests.** `Restarts.AfterAnOrderlyStopOfEverythingAnEdgeStillKnowsEveryNode`, which failed without the fix, and `AStreamServerThatWasRetiredIsForgotten`.

The script and its control exit 0.
