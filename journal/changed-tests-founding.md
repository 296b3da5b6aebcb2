# Tests changed when founding became the operator's

| Old | New | Why |
|---|---|---|
| Every harness of real replicas waited for them to found a store | It runs `positions found` at the first start, and after a test has deleted every disk | They found none by themselves |
| `KnownBug.ClearedNodes…FoundAnother`, two tests, expected a wrong answer | `StrayStore.IsNotFoundedByClearedNodes…` expect a refusal | The bug is mended |
