# An archive kept a liar's attestations until it was too late

- **Bug:** 7761
- **State:** fixed
- **Found by:** a model that fixed bug 7643
- **Tests:** `TestAKeeperReplacesFalseCopiesUnasked`

**How it showed.** In a test of the package, a keeper copied its pages from a liar, and said that it was done although an honest peer was there. It had no true attestation.

**Cause.** A copy was verified when it was first read, and a false one was then replaced from a peer. For a keeper that may be after all peers have pruned theirs.

**Fix.** A keeper verifies a page as it comes. Its sweep verifies every other slot once, 32 in a tick, also those of earlier releases, and seeks the false ones again.

**Cost.** A keeper verifies one signature for each block. After the upgrade its status says `copying` until it has verified its old copies: by arithmetic 2.2 hours for each million.

**Limit.** Other nodes still verify on the first read, since their window ends with their peers'.
