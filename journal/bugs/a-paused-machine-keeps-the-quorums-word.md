# A paused machine keeps the quorum's word

- **Bug:** 13356
- **State:** open
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestAPausedMachineServesNoBlockByAWordFromBeforeThePause`

**How it shows.** A virtual machine is paused with both of its clocks, and an order gives up its blocks. Once resumed, it serves them by height for the rest of the word's 15 s, or until a peer shows it the order. This is the rest of bug 5015.

**Cause.** The word is a lease, and a lease needs a clock. A read that arrives just after the resumption finds the very memory, clocks and sockets that it would without the pause.

**An attempt, which was taken back.** The only rule without a clock is to ask the quorum for each read. We built that, and read one block 20 times from an idle network of four validators and a follower on one machine:

| | At a validator | At the follower |
|---|---|---|
| With the lease, median | 0.6 ms | 0.8 ms |
| Asking each time | 24 ms | 25 ms |

Across regions each read would also wait for a quorum's round trip, and a rollup that syncs height by height pays that for every block. We did not keep it.

**Weighed, and not built.** The word could end when the node finds its sessions closed. That takes a round trip after the resumption, so it shortens the time and cannot close it.
