# A node that was never heard holds up "expired"

- **Bug:** 161
- **State:** open
- **Found by:** the fix of bug 105, whose price it is
- **Tests:** `TestANodeThatWasNeverHeardCostsAnExpiredReadLessThanThreeSeconds`
- **Known issue:** If one of a client's nodes has been frozen or down since before the client first asked it, a read of an expired blob waits for it, since it may be an archive. `barge get` then exits with 5 after its timeout, and not with 4 within 3 s. Leave that node out. No fix is possible that does not bring back a wrong answer.

**How it showed.** With one of three ordinary nodes frozen, a new client's read of an expired blob ended with its context. The error quotes the two refusals, and says why they do not stand.

**Cause.** Since the fix of [bug 105](a-paused-archive-was-outvoted.md), "expired" waits for a node unless that has said that it keeps only the window.

**Fix.** None is possible. Take two runs in which a new client is given three URLs, two nodes say 410, and the third is silent for 5 s. In one run the third is an ordinary node, and in the other an archive that has the blob.
The client sees the same in both. The other nodes cannot tell it more, since no node knows which URL leads to which node. So if it says "expired" within 3 s in the first run, it does in the second, where that is wrong. A wrong answer is worse than a late one, and it ends a `Follow` for good.

**Cost.** None.
