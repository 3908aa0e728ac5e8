# A silent node holds up "expired"

- **Bug:** 161
- **State:** partly fixed
- **Found by:** the fix of bug 105, whose price it is
- **Tests:** `TestAnExpiredBlobIsCalledExpiredThoughANodeIsFrozen`, `TestANodeThatOnceServedWhatHadExpiredHoldsUpNoRefusal`, `TestASilentNodeHoldsUpNoFollowOfWhatHasExpired`, `TestAFollowThatWaitsForAnArchiveSaysSoOnce`

**How it showed.** With one of three ordinary nodes frozen, a read of an expired blob ended with its context. At first `barge watch` waited in silence. Now it says for whom, through `Config.AwaitsArchive`.

**Cause.** Since the fix of [bug 105](a-paused-archive-was-outvoted.md), "expired" waits for a node unless that says, during the call, that it keeps only the window.

**Why it cannot say "expired".** Take two runs in which two nodes say 410, and the third is silent for 5 s. In one run the third is an ordinary node. In the other it is an archive that has the blob, and has been one from the start or since the client last heard it.
The client sees the same in both. The other nodes cannot tell it more, since no node knows which URL leads to which node. So if it says "expired" within 3 s in the first run, it does in the second, where that is wrong. A wrong answer is worse than a late one, and it ends a `Follow` for good.

Remembering each node's last word was tried. That spared a client which had heard the node before, and gave the wrong answer once the node had been restarted as an archive. Asking in the background would make that rare, and not impossible.

A proof does not help. Two certified headers could show that the chain's window has passed, with nobody's word. But that holds in both runs, and is not what the caller asks: "expired" says that none of its nodes has the bytes. The two runs are `TestANodeThatOnceServedWhatHadExpiredHoldsUpNoRefusal` and `TestANodeThatHasBecomeAnArchiveUnseenIsNotOutvoted`.
Unlike in [bug 240](a-liar-passed-off-an-expired-receipt-as-the-newest.md), they differ in nothing that is on the chain, but only in one node's settings.

**Fix.** The client had two outcomes for three states of knowledge. It now ends such a read with `ExpiredElsewhere`, which is true in both runs: most nodes say that the window is over, and these others are silent.
That is an `ErrUnavailable` and no `ErrExpired`, so no program skips data because of it, and the commands still exit with 5, but within 3 s. It claims nothing of the chain, so it needs no proof.
A node that the caller has named as an archive, or whose last word was that it keeps more, is waited for as before.

**Cost.** A read no longer outwaits an archive that is paused, if nobody has named it and the client has not heard that it is one. The caller must ask again, and a `Follow` ends.

**What remains.** C3 says that a frozen node costs a read less than 3 s. It still costs this read its answer: the exit code is 5 and not 4, for as long as that node is frozen. A setting by which the caller states that it lists no archive would leave the default as it is, and would bring the wrong answer back once a node became one. It was not built.
