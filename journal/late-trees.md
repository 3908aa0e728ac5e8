# When a tree is late

2027-01-08

## The problem

On separate machines at Harbor's load, one spike left a region's ten followers 3 to 5 s behind for good, and several took upstreams across an ocean.
In the simulator a pause of the root for 1.5 s does the same. Two heights behind, a follower kept no commit and soon no row that its upstream sent. It fetched whole blocks, and passed on only the newest.
So its whole subtree fetched too. A tree has room for twice the load, and the validators' spare uplinks for about half of it.

## What changed

With large blocks, and up to eight heights behind:

- A follower keeps the commits and rows of later heights. Sync asks only for the rows that are missing.
- It passes on every block that it fetches, and fetches at most three ahead, so that they come in order.
- It does not fetch while rows fill a third of its link. Nor does it for a moment while its upstream is alive and lacks the block too. So only the follower just below the trouble fetches.
- It leaves an upstream that is only slow once another has accepted it. One that has been behind its upstream for 1.5 s tells its children to move.
- Sync tries a further peer for rows as soon as the best has a request. Before, one validator got six.

## Figures

Simulated, at a fifth of Harbor's load and links, with ten followers: `TestATree…` with `-tidewater-seed` 2, 3 and 4. Each figure is how many heights a follower was behind, in the mean over the 9 s after the fault.
Without a fault that is 0.2. The changes were not measured apart.

| Validators nearby | Fault | Before | Now |
|---|---|---|---|
| 3 | The root pauses for 1.5 s | 3.30, 4.35, 3.85 | 0.66, 0.94, 0.70 |
| 3 | 3 s of load at once | 0.59, 0.58, 2.70 | 0.55, 0.53, 0.64 |
| 3 | The root's link becomes too slow | 7.41, 7.72, 6.85 | **3.25, 5.07, 4.14** |
| 3 | Its child's does | 0.44, 0.34, 0.39 | 0.60, 0.40, 0.36 |
| 6 | One root's does | 0.48, 0.47, 0.39 | **0.77, 0.72, 0.47** |

**Where the validators have room for everybody's sync, waiting costs time:** the unluckiest follower of the last row is over two heights behind for up to 3.5 s, and was for 1 s. The third row is [bug 1081](bugs/a-slow-root-holds-up-the-only-tree.md).

One machine with 32 cores showed neither the collapse nor a gain. With 15 validators, 25 followers and a spike, the small posts' p99 was 1.78, 2.53 and 2.61 s before, and 1.76, 3.54 and 2.66 s after. Its host was short of processors in the later runs.

## Tried, and left out

| | Heights behind, with a slow root among three validators |
|---|---|
| A root that is two behind its validator for 1 s gives up its place | 5.3. Each heir was behind too, and gave it up in turn |
| Only one that has been fed there; if it is at all behind for 1.5 s | 4.4; 5.6, against 4.3. Unfed leaves took the three places, and the subtrees lost what supply they had |
| Wait 1.5 s while somebody above is fetching | 4.5 and 4.5, against 4.5 and 3.4 |
