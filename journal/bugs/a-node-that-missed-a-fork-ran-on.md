# A node that had missed a fork ran on

- **Bug:** 292
- **State:** fixed
- **Found by:** a review of the [limits](../limits.md), as N14
- **Tests:** `TestANodeThatMissedAForkIsShownItWhenAStoppedOneIsStartedAgain`

**How it showed.** A follower was down while the others found a fork. It then ran on, and served the blocks of a branch that might be given up, although four of its peers had the proof on their disks.

**Cause.** A node showed the proof only in the 2 s before it exited. A later start refused at once, and the service made none.

**Fix.** A start that is refused for a fork first opens the peer port for 2 s, calls four contacts by lot, and shows the proof to each peer. It opens neither the store nor the API, and still exits with 7.
`barge.service` now restarts it every 5 s, as the Docker command already did. To stay up instead would have broken the promise of exit code 7, by which scripts and supervisors know of a fork.

**What no fix can reach.** A node that can reach no running holder of the proof sees just what it would in a partition with no fork. So does one whose peers nobody starts again.

**Cost.** A refused start takes 2 s. An operator must install the new `barge.service`, and stop the service before working on such a home.
After a fork is mended, a node that was overlooked goes on [stopping all others that lack the order](an-overlooked-node-stopped-followers-that-lacked-the-order.md).
