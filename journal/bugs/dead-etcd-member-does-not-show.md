# A dead member of etcd showed nowhere

**State:** fixed
**Cost:** it shows after about 6 s

An independent tester (a model) killed one of three members. Status, metrics and alerts said nothing, though one more failure would have ended elections.

**Cause.** The director reported only whether etcd as a whole answered.

**Fix.** It already asks each member every 2 s whose member it is. One that has missed those calls for 5 s is now a trouble, counts in `convoy_silent_etcd_members`, and raises `ConvoyEtcdMemberSilent`.

**Tests.** `RealEtcd.NamesAMemberThatStaysSilent`, `ClusterHealth.ASilentMemberOfEtcdIsTrouble`, and a case in `tests/shipping/alerts_test.yml`.
