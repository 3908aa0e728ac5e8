# Loss inside a region clogged large blocks

- **Bug:** 8302
- **State:** fixed
- **Found by:** a model that tested gray failures over real TCP
- **Tests:** `TestAShortLinkLeavesCubicIfItLosesPacketsWithoutAQueue`

**How it showed.** Seven validators and five followers carried 6.5 MB/s over links of 1 Gbit/s, which all lost 1% of their packets. Small posts waited 3.8 s at the median and 9.9 s at the 99th percentile.

**Cause.** Only links with a round trip of over 20 ms moved to BBR. The shorter ones stayed on cubic, which takes each loss for congestion.

**Fix.** A short link moves too, once it has a backlog and has lost packets in three looks, the last two of them while its round trip was within 10 ms of its shortest. A link that is only full has a longer queue when it loses packets, and stays on cubic. Moving every short link would have been simpler, but [BBR is slower on healthy links](../transport.md), and a socket never moves back.

Three runs on four shared cores then gave 2.2, 4.0 and 2.2 s at the 99th percentile. The second misses the scenario's limit of 3.5 s. Its cores were full, and those of the others 80% busy. Busy cores lengthen round trips as a queue does, and so may keep a faulty link on cubic, but that was not traced. Moving every short link gave 2.3 s, in one run.

**Cost.** A full link whose switch buffers less than 10 ms looks faulty, and moves to BBR. That was not measured. Without BBR in the kernel the fault remains. The simulator's links know only cubic.
