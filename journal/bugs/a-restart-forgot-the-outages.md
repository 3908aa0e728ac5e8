# A restart forgot the outages, and a lawful backlog got 429

- **Bug:** 196
- **State:** fixed
- **Found by:** a tester who attacked the fix of [bug 129](two-outages-made-a-rollup-a-flood.md)
- **Tests:** `TestOutagesAddUpAcrossARestart`

**How it showed.** With real processes, two outages of 190 s had 8 s of blocks between them. A lawful backlog of 370 posts was made again at a follower that had restarted in the second, and 58 got 429.

**Cause.** The sum of the outages was only in memory.

**Fix.** A node that starts, or has rebuilt its index, goes through its last 2,000 headers and takes the sum from them. The gap after its tip counts too.

**Cost.** A start reads those headers. An outage from before them is not counted, which matters only if its backlog has stood for 2,000 blocks and another outage follows.
