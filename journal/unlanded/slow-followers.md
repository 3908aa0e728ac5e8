# Slow followers go to the leaves

2027-01-08

## The problem

With 400 followers on separate machines, the slowest small posts waited over 2 s for their follower to commit. A follower has two others above it in the mean, so most of those that lag are sound, and only below a slow one.
The simulator shows the same: with two slow followers among twenty, the others' p99 delay was 2 to 3 s, and stayed there.

## What changed

All of it applies only to chains with large blocks.

- A follower times each block against its gateways' heartbeats. If two of the last four took 250 ms longer than their bytes explain, it looks for another place, also at the neighbours that have those blocks. Meanwhile it takes no child that is fed.
- Every node keeps its last blocks' rows, in the memory of one full block, and sends a new child those that it lacks. That also lets a neighbour answer a request for a row of a block that it has committed.
- A follower takes itself for slow if it lags its own upstream, finds twice in 5 s that it has stood still, or is left by two lagging children. It then takes no fed child for 30 s, and does not climb.
- Moves that do not help come ever more seldom.
- A validator gives its place to another follower once its child has been two blocks behind for a second.

## Figures

`SlowFollowersDelay -tidewater-seed N`. One root and one other follower are slow. Each figure is how long after the first commit the other 18 have a block: the mean and the p99 in seconds, averaged over the seeds.
The seeds are 1 to 3. "Now" is `6839f292` with a draft for bug 447, and has other changes than these too. Without a fault it was 0.09; 0.32, and is 0.09; 0.30.

| What is slow | Before: first 7 s | Next 7 s | Now: first 7 s | Next 7 s |
|---|---|---|---|---|
| The link, at 1.25 times the load | 0.62; 2.46 | 0.48; 2.72 | 0.37; 1.63 | 0.18; 1.43 |
| The processor | 0.74; 2.82 | 0.35; 2.96 | 0.26; 1.28 | 0.07; 0.29 |
| The process stands still for 0.7 s at a time | 0.25; 0.84 | 0.27; 1.03 | 0.24; **0.98** | 0.10; 0.70 |
| The disk, by 450 ms a write | 0.33; 0.92 | 0.29; 1.22 | 0.15; 0.65 | 0.06; 0.23 |

The seeds differ much. The later p99 is 1.56, 0.35 and 2.38 s with slow links, and 0.26, 0.33 and 1.50 s with processes that stand still. **Seed 3 fails the test** in that last case, with a mean of 0.254 s against 0.25. The test's limits were set from the drafts' figures.

Each part was switched off in a draft that lacked the last point. These are the p99 of the first 7 s and of the next, over five seeds.

| | Link | Processor | Standing still |
|---|---|---|---|
| The draft | 1.38, 0.71 | 1.12, 0.35 | 0.64, 0.37 |
| A new child is not sent the last blocks | 2.37, 2.04 | 1.71, 0.59 | 0.89, 0.48 |
| Neighbours are not asked | 1.69, 0.92 | 1.39, 0.37 | 0.69, 0.41 |
| Children that leave do not count | 1.47, 1.24 | 1.12, 0.34 | 0.63, 0.39 |
| Standing still does not count | 1.38, 0.71 | 1.12, 0.35 | 0.67, 0.65 |
| A slow root does not step down by itself. That part was then dropped | 1.37, 0.76 | 1.12, 0.37 | 0.64, 0.36 |

## Tried, and left out

These drafts were not committed.

| | Link | Processor | Standing still |
|---|---|---|---|
| A late follower also stops waiting for its upstream, and syncs at once | 1.40, 1.02 | 1.35, 0.55 | 0.68, 0.37 |
| That, and 150 ms in the place of 250 | 2.16, 2.16 | 1.54, 0.42 | 0.63, 0.56 |
| That, and two searches a second | 1.61, 1.59 | 1.36, 0.42 | 0.72, 0.40 |

**Moving alone made some runs worse.** A slow follower looks sound once its children have gone, and then has two free places near the top. Others climbed into them in turn.

## Still open

- A post that enters at the slow follower itself waits for it, since a receipt promises the bytes on that node's disk. Its work was not cut.
- Trees become deeper for a while, since a whole subtree scatters.
- In a region with one tree, repair takes 4 to 7 s: [bug 1081](../bugs/a-slow-root-holds-up-the-only-tree.md).
