# The last seeds

An independent tester (a model) ran new seeds of [the simulated cluster](../docs/simulation.md) once, at `f06cfb7e`. **Two of 20,000 failed**, both on promise 4. One is a new bug, and one a known mistake of the checker.

## What ran

```sh
seq 0 31 | CONVOY_FIRST_SEED=77000001 CONVOY_SEEDS=20000 xargs -P8 -I{} \
  build/simulation_test --gtest_filter='Random/Seeds.KeepThePromises/{}'
```

Its run was stopped after 37 minutes, when 24 of the 32 shards had finished. We ran the other eight with the same program, and they passed.

Later commits change the edge and the simulated player, and judge in disaster seeds whether going back was justified. These seeds did not run on them.

## The failures

Both still replay at 6a25edc1:

```sh
CONVOY_FIRST_SEED=77019221 CONVOY_SEEDS=1 build/simulation_test --gtest_filter='*Seeds.*'
```

| Seed | Weather | What broke | Its like in the known issues |
|---|---|---|---|
| 77019221 | No quorum | Five viewers of `edge0` had no frame for 3.02 to 3.14 s after its failure, where 3 s is promised | None then. [It is now listed](bugs/seed-77019221.md) |
| 77017911 | No quorum | Three viewers of `edge1` played for 5 s with no save, reported at 31.03 s | None, as the product was right |

### 77019221

48 viewers, 40 ms away, used two edges and two stream servers. `edge0` was cut off inwards from 18.539 to 19.269 s. `stream0` was dead from 13.365 to 20.869 s, and `director1` from 14.651 to 23.844 s.
`store2` had a full disk until 20.046 s, and `store1` was dead from 13.365 to 17.590 s and again from 20.239 s. All five viewers were on `stream1`.

[Seed 713866](bugs/seed-713866.md), which is fixed, also left a viewer without frames after an edge was cut off inwards.

### 77017911

24 viewers used four edges and two stream servers. `stream1` was dead from 25.516 to 29.410 s, and `edge3` from 27.770 to 28.293 s. Several replicas were frozen, cut off or out of disk meanwhile.
All three viewers were on lecture 0, from `stream0`. `edge1` itself had no fault.

[Seed 1414372](bugs/K90-seed-1414372.md) gave the same message after a stream server failed, and there the checker was wrong. So it is here, for the one viewer whom we traced: they saved their first missing frame at 26.063 s, and again at 31.063 s.
