# Abandoned reads use up a proxy's allowance at its nodes

- **Bug:** 3008
- **State:** open
- **Found by:** a model that tested the programs
- **Tests:** `TestAbandonedReadsDoNotHoldUpAPut`

**How it shows.** A stranger sent 2,500 reads a second of made-up pointers, and hung up on each. 13 of 15 puts took over 3 s, and the proxy reached 750 MiB. In one run the flood outlasted the retention, and 4 of 14 confirmed frames were lost.

**Cause.** An attempt at the nodes outlives its caller, and nothing counts those attempts.

**Suggested fix, untried.** Bound them, and keep room for posts and the archive. Refuse a height far above the tip at once.
