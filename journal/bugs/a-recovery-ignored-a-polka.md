# A recovery ignored the polka that an honest peer showed

- **Bug:** 112
- **State:** open
- **Found by:** a tester who attacked the fixes of voting
- **Tests:** `TestARecoveryThatIsShownThePolkaHelpsNoLiarToFork`
- **Known issue:** If only liars had received a validator's precommit, `barge recover` takes no lock, although an honest peer shows the polka. Beside f liars the chain can then fork.

**How it showed.** A validator's precommit had reached only a liar. It was wiped and recovered, and an honest peer showed it the polka and had the blobs. It took no lock, and a second block was committed.

**Cause.** A recovery takes a lock only from the validator's own precommit.

**Fix.** None yet. It could take a bare lock on the latest polka in any answer.

**Cost.** None.
