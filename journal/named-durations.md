# Counting named durations

**Problem.** Mending bugs kept adding timers, and the aim is fewer than 240.

    git grep -E 'constexpr Duration k' COMMIT -- src | wc -l

This gives 265 at 3915fcf, 293 at e8075461 and 332 at 14da61da. The changes below leave 296, and restarting BBR adds one. **The aim is missed.**

The count includes figures that follow from others, so deriving one does not lower it. Only deleting a name does.
Lines that have a number of their own are counted by `constexpr (Duration|auto) k\w+ *=.*[0-9](ms|s|min|h|us)\b`: 223, 249, 284 and now 253.

The first count misses eight durations that are declared as `auto` or `milliseconds`, and any that has no name. We added none of either kind.

## What went

We listed every name with its uses, and asked whether one figure would have to change if another did. No mechanism was deleted.

| Change | Names fewer | Examples |
|---|---|---|
| One name for one meaning | 25 | A repeated complaint in the log (3 names and a bare number), a stall of the loop (4), the director's round (4), the store's retry (4), the studio's look for work (3) |
| A second name for a promise's figure is dropped | 3 | `kTimeToMove` was `kRecovery` |
| A figure that follows from another is worked out at its one use | 8 | A lease is renewed after a fifth of its life. Two of these were derived already, so only the count gains |

Two values changed: the store's bulk reads retry after 50 ms, not 100, and the dashboard forgets an edge's streams after 2.5 s, not 3.

## What stays

| Names | Why |
|---|---|
| The player's 35 in `timing.h` | Half are derived. But a test compares each by name with the web player's, and one worked out at its use would escape it |
| The checkers' 16 | They repeat the promises' figures on purpose, to be independent of what they judge |
| Multicast's 12 | It is left as it is |
| `kWriteDeadline`, and the edge's `kLongestSilence`, which is the player's `kEdgeBeat` | True repeats, not yet merged: their headers rebuild half the tree |
| Most others | Each is its own timeout or period. Writing one as a multiple of an unrelated neighbour would hide it |

So 240 needs some 55 timers to go with their mechanisms. Each removal would need its own runs under faults, and none has been tried.

## What served only old programs

| Item | State |
|---|---|
| `without_false_time` | Gone |
| The singular `course` and `origin` | No longer stored. They are read from old files, and the API keeps `course` |
| The seal's disguise, two bytes that make a seal in etcd look like a protobuf field | **Stays.** 0.4.0 ignores a value without them, so during an upgrade its directors would not see who leads or who is drained |
| cjose | It verifies the platform's tokens and signs deep links. Convoy's own HS256 tokens are still put together by hand, with OpenSSL's HMAC |
| libcurl | It serves the bucket and the platform's keys. Calls to etcd, to nodes and through the proxy still use Convoy's client. S3's signature is Convoy's too, as Debian 12's libcurl signs only with the machine's time |
