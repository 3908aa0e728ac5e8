# The corners of the charters under ten times their capacity

2027-01-10

## The problem

Twice a backlog of small posts had halted the chain, each time with a charter that no test had flooded. And the simulator only counted it when an honest peer had to wait for its budget: two tests looked at the count.

## The test

The simulator now fails any run in which an honest peer is throttled, which is after about half a second of such waits. `TestTenTimesTheCapacity` floods one corner after another, on machines with one core and the real budgets:

```sh
go test ./internal/lab/sim -run 'TestTenTimes/default,.*,4v' -sweep 2m -v -timeout 0
```

Clients post at all nodes, at ten times the capacity, within the API's limits on connections and memory, and give up after 30 s. One post in four is a registered writer's, far beyond its share. A rollup posts within its share at each node in turn. A corner passes if

- every 10 s save at least half of the capacity, and no client is told of a stall;
- at most three blocks pass over any post of the rollup, and none gets 429;
- the pools are empty 90 s after the flood, and a lone post then waits at most 2 s longer than before it.

CI plays four corners for 10 s each.

## What it found

| Bug | What |
|---|---|
| [13200](bugs/a-flood-at-many-followers-throttles-them.md) | With default blocks and 40 followers, honest followers were throttled all the time, and a post within its share was passed over by 80 blocks. With tiny posts one follower was enough |
| [13211](bugs/a-floods-first-seconds-can-throttle-a-follower.md) | What is left of that, in a flood's first seconds |

No validator was throttled in any run. The "eight posts a block" of another model's run were [13207](bugs/a-flood-that-is-dealt-ahead-leaves-a-share-eight-posts.md), which needs payloads, and the sweep posts none. For the same reason it says nothing of the [slower stable state](after-an-outage.md) that copies of pieces can cause.

**A wrong start.** With blocks of 32 MiB on links of 100 Mbit/s, the rollup's posts waited up to 36 s. The registered flooder's bucket held two such blocks, which is 18 s of those links, so its posts were within their share and older. Such corners now flood only the commons.

## Results

There are 144 corners: nine shapes, two paces, four sizes, and with or without a dead third. **We played only those below,** with seed 1, just after `77f044cd`. Those with tiny posts or 120 validators take several times as long to simulate as they last.

| Corner | Flood | Blobs in the worst 10 s | Most blocks that passed a rollup's post over | Its longest wait, s | Drained in, s | A lone post before and after, s | Most MiB at a node |
|---|---|---|---|---|---|---|---|
| `default,eager,4v,1f,dead` | 2 min | 58 of 60 | 0 | 1.1 | 6 | 1.4, 0.6 | 10 |
| `default,eager,4v,1f,whole` | 2 min | 58 of 60 | 0 | 0.8 | 8 | 1.0, 0.8 | 9 |
| `default,steady,4v,1f,dead` | 2 min | 54 of 60 | 0 | 2.6 | 12 | 2.0, 1.2 | 16 |
| `default,steady,4v,1f,whole` | 2 min | 54 of 60 | 0 | 2.2 | 14 | 1.2, 1.4 | 15 |
| `one,eager,4v,1f,dead` | 2 min | 9 of 10 | 0 | 0.6 | 11 | 0.8, 0.9 | 2 |
| `one,eager,4v,1f,whole` | 2 min | 8 of 10 | 0 | 0.6 | 20 | 0.9, 0.9 | 2 |
| `one,steady,4v,1f,dead` | 2 min | 9 of 10 | 0 | 2.5 | 8 | 1.4, 1.4 | 3 |
| `one,steady,4v,1f,whole` | 2 min | 9 of 10 | 0 | 2.1 | 12 | 1.4, 1.1 | 2 |
| `wide-full,eager,4v,1f,dead` | 2 min | 68 of 60 | 0 | 0.8 | 9 | 0.8, 0.5 | 8 |
| `wide-full,eager,4v,1f,whole` | 2 min | 67 of 60 | 0 | 0.7 | 12 | 0.5, 0.5 | 8 |
| `wide-full,steady,4v,1f,dead` | 2 min | 54 of 60 | 0 | 2.7 | 13 | 2.1, 1.0 | 13 |
| `wide-full,steady,4v,1f,whole` | 2 min | 54 of 60 | 0 | 2.1 | 18 | 1.2, 1.5 | 13 |
| `default,steady,4v,40f,dead` | 2 min | **Fails: 13211** | | | | | |
| `wide-full,eager,4v,40f,dead` | 2 min | 67 of 60 | 0 | 1.2 | 41 | 0.9, 0.7 | 14 |
| `wide-full,steady,4v,40f,whole` | 2 min | 54 of 60 | 0 | 2.1 | 48 | 1.5, 1.9 | 15 |
| `beyond-links,eager,4v,1f,whole` | 20 s | 206 of 300 | 3 | 12.3 | 54 | 0.7, 0.7 | 249 |
| `beyond-links,steady,4v,1f,dead` | 20 s | 250 of 300 | 0 | 5.2 | 47 | 1.9, 1.5 | 282 |
| `largest,eager,4v,1f,whole` | 20 s | 1436 of 2000 | 0 | 2.5 | 8 | 0.7, 0.6 | 323 |
| `largest,steady,4v,1f,dead` | 20 s | 1648 of 2000 | 1 | 10.2 | 36 | 1.8, 1.0 | 1236 |
| `narrow-large,eager,4v,1f,whole` | 20 s | 640 of 640 | 0 | 1.6 | 23 | 1.0, 0.6 | 136 |
| `narrow-large,steady,4v,1f,dead` | 20 s | 576 of 640 | 0 | 2.6 | 24 | 1.2, 1.2 | 161 |
| `narrow-tiny,steady,4v,1f,dead` | 20 s | 2286 of 2550 | 0 | 2.3 | 23 | 1.0, 0.5 | 0 |
| `widest-tiny,eager,4v,1f,whole` | 20 s | 32293 of 10000 | 0 | 2.0 | 1 | 0.3, 0.6 | 4 |
| `default,eager,120v,1f,dead` | 20 s | 59 of 60 | 0 | 1.3 | 59 | 0.6, 0.5 | 5 |
| `default,steady,120v,400f,whole` | 10 s | **Fails: 13211** | | | | | |
| `default,eager,4v,40f,whole` | 20 s | 62 of 60 | 0 | 0.8 | 39 | 1.1, 0.8 | 12 |
| `wide-tiny,eager,4v,1f,whole` | 20 s | 2555 of 2560 | 0 | 0.7 | 13 | 0.3, 0.5 | 0 |
| `wide-tiny,steady,4v,1f,dead` | 20 s | 2304 of 2560 | 0 | 2.5 | 25 | 1.2, 1.2 | 0 |

A run ends at its first failure, so the two that fail say nothing more. `wide-tiny,steady,120v,1f,whole` did not end in seven minutes. `widest-tiny` was flooded with only three times what it turned out to carry, and its figure in the test has been raised since. The 1,236 MiB are within the limit of four blocks.

## Older leads

| Lead | On today's code |
|---|---|
| A validator that restarts with fsyncs of 1 s never votes | A commit takes it longer than an interval, so it trails a healthy chain, by seven blocks in the simulator, and no vote of it could be in time. Once another validator died it voted, and two more blocks took 26 s. `TestARestartedValidatorWithASlowDiskVotesOnceItIsNeeded` |
| A follower with fsyncs of 2.5 s refused 42 of 54 posts | It saves all 54, while its tip stands for up to 10 s. `TestAFollowerWithAVerySlowDiskTakesEveryPost` |
| Three stalls of real runs: after a charter and six kills, after a heal, and of a region | Not played again. The first two were on a machine that other work had taken over |
| Five longer storms left a post waiting for over 90 s | The four that we played pass: 12004005, 13004697, 8002597 and 9006297. But the seeds have moved: 12004005 and 9205897 no longer draw a short window. So none is traced |
| Memory has no measured bound under overload with the largest blocks | The sweep holds each node's posts and uncommitted rows to their limits. The simulator does not see the API's or the outboxes' memory, and no real node was measured |
| A mute node can cost 8 s | [13209](bugs/a-mute-node-costs-eight-seconds-after-a-lost-round.md) |
| Nine followers that beg keep a tenth behind | [13210](bugs/followers-that-beg-keep-an-honest-one-behind.md) |
