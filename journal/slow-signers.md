# What a node does about a slow signer

**The problem.** A node's loop waits for its signer, about four times a block. With replies 0.5 s late it fell 36 blocks behind in 40 s, and refused 49 of 52 reads: see [bug 12204](bugs/a-slow-signer-took-its-node-away-from-clients.md). Its votes came too late to count, so it served nobody.

**The options.** Only the last was built and measured.

| Option | Verdict |
|---|---|
| Sign off the loop | It would cost clients nothing. But every rule of the voter counts on a signature being durable when the call returns, and that is the code which prevents double signing. |
| Give up on a call sooner than after 2 s | If the quorum's signers are all slow, as on one bad storage network, a slow chain becomes a halted one. |
| Go without the signer once the waits take half of the loop's time | The same halt. A chain that runs as fast as its signers can sync also waits that much. |
| Do so only while a certificate shows that the chain has left the node behind | Chosen. That proves that the chain does without these votes. |

**The rule** is in `signerlink/pace.go`. The rest ends once the chain stalls, since the votes may then be needed. Otherwise it ends when pings are quick again. A ping touches no disk, so a signer with a slow disk is tried after 2 s, 8 s, 32 s and so on, and every signer at least every five minutes.

**Measured,** on four validators with blocks of 1 s, for 40 s from 5 s after the fault began:

| Replies late by | Reads refused before | Reads refused after | Posts refused after |
|---|---|---|---|
| 0.25 s | 6 of 34 | 0 of 132 | 0 of 166 |
| 0.5 s | 49 of 52 | 0 of 132 | 0 of 168 |

In one run a second validator was stopped while a signer with 0.5 s was resting. The node went back to that signer, and the chain had its next two blocks after 18 s. It then made 6 blocks in 20 s.
