# An era began while a void charter could go on

- **Bug:** 7003
- **State:** fixed
- **Found by:** a model that tested restores and orders
- **Tests:** `TestNoEraBeginsWhileALaterCharterCanGoOnWithoutTheOrder`, `TestAnEraBeginsByItselfOnceAQuorumOfTheVoidCharterHasTheOrder`, `TestAVoidCharterIsAwaitedOnce`

**How it showed.** A charter replaced C and D by E and F, which were then cut off. A signed order returned to A, B, C and D. Later A was restored from before the order and rebooted, and reached only E and F. The three went on with the given-up branch, denied a saved blob, and gave receipts that were lost.

**Cause.** A [proved third](../proved-starts.md) shares a member with every quorum, but only with those of its own charter. An order begins an era with a quorum of an earlier one. Had the newcomers been a quorum, the fork would have needed no restore.

**Fix.** The validators that take the order know the charter that it voids, and overlooked that trace. They now sign nothing until a quorum of that charter has shown them the order. The rest then have under a third, and can neither commit nor vouch. The same holds for a charter that is pending at the kept block, since it may have begun in the given-up blocks. A commit of the new era ends the wait, and so does `barge resume`.

**What is left.** If the operator resumes while the newcomers still run, the finder's script forks as before. That is [bug 7320](a-validator-that-an-order-missed-can-revive-the-given-up-branch.md), whose fix removed that override.

**Rejected on paper.** The vouchers could be made to hold a third of each charter to which an order may return. For a window after one validator of four is replaced, one dead and one rebooted validator would then stall the chain. And `barge order` cannot make the check, since a draft's node may never have seen the charter.

**Cost.** An order that undoes a charter needs `barge resume` unless a quorum of that charter is connected and has the order. Newcomers that stop for their given-up blocks, or that follow other nodes, may have it and not be counted. No format changes, and 1.0.0 does not wait.
