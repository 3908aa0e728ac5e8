# When a third of the validators die at once

2027-01-08

## The problem

On separate machines, 39 of 120 validators died under Harbor's load. In the next 6 s small posts had a p99 of 2.56 s and a batch waited 3.34 s, where 2.5 and 3 are allowed.

We played it in the simulator, with the traffic of `TestAQuarterOfHarbor`, 16 validators and 5 followers, and hashes for signatures. After 4 s of load five validators die, and the posts from 0.5 s before to 4 s after count.
A timeline of each round showed four causes.

1. **Thin rows counted on dead relays.** A validator names those only in its next round. So the rows under way came after two waits and a request, and the first block's prevotes took 0.6 to 1.2 s.
2. **A proposer that died just before its height cost 0.85 s.** It had voted, so it was not taken for gone, and the end of its session was forgotten when its round began. Other dead proposers cost 0.25 s.
3. **A dead proposer's height carried no large posts.** The next block was then full, and the chain counted as having a backlog, in which a batch waits for a turn three heights ahead.
4. **A follower whose upstream has died can fall 1 to 3 s behind.** That made the three worst runs, and is not mended here.

## What each change gained

Each figure is the mean over seeds 1 to 20 or 24, in seconds. A mean of the p99 is good to about 0.1.

| With 2 s of load before, while connections are still cold | Small, mean | Small, p99 | Longest batch | Longest payload |
|---|---|---|---|---|
| Before | 1.09 | 1.95 | 3.39 | 4.37 |
| The next in the order is given the posts, and only fetches them | 1.18 | 2.06 | 3.41 | 4.53 |
| **Instead, a relay sends its shards in place of those whom it has lost** | 1.00 | 1.82 | 3.30 | 4.00 |

| With 4 s of load before; each adds to the last | Small, mean | Small, p99 | Longest batch | Longest payload |
|---|---|---|---|---|
| **The relays stand in** | 0.97 | 1.82 | 2.41 | 2.97 |
| The next in the order is given the posts, and deals them ahead | 0.94 | 1.81 | 2.03 | 2.75 |
| A session that ended during the height before counts | 0.93 | 1.74 | 2.07 | 2.74 |

**The first guess made it worse.** A block that is only fetched ahead is dealt when its round begins, so its prevotes took 0.6 s in place of 0.25. It gains only once relays take its rows during the height before.

**Only the relays' change is in,** as `85122da8`. It has not been measured on separate machines.

- Dealing ahead had relays take the rows of the first proposer whom they could reach, up to two rounds ahead. It was never run against the seeds or the adversary, and so stays out. It is the next thing to try.
- Counting the ended session, `be4fc39f`, failed `TestOneBrokenLinkCostsNoRound` and was taken back in `d42e5d55`. With a bare quorum, a link that closes just before a height then costs its round.

## Not taken

| Option | Why not |
|---|---|
| Both nil votes at once in round 0 too | It would save a crossing, about 0.08 s, in each such height. A validator that has lost its proposer can then no longer join a polka, and the script of `TestAForgottenLockIsNoticedInALaterRound` no longer reached its case |
| Count an ended session in later rounds too | Those begin with opens, so it saves only 50 ms, and takes that from a proposer that is merely cut off from us |
| Put last at once those whom one header omits | The dead would keep their turns for three heights in place of five. That makes the bad heights rarer, but no shorter, and changes the order of stored chains |

Two dead proposers in a row still cost 0.42 s, and each further one 0.17 s: a round cannot begin before a quorum has finished the last.
