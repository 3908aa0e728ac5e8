# A keeper with a new disk jumped for ever while a validator was down

- **Bug:** 167
- **State:** fixed
- **Found by:** a tester who attacked the fixes of the store
- **Tests:** `TestValidatorsThatAreDownDoNotKeepAKeeperJumping`

**How it showed.** In the test it jumped 16 times in three minutes, and was as far behind as when it began.

**Cause.** The first fix of bug 120 gave each search for an edge a whole tour of the contacts. If a tour took longer than the peers' grace, the edge had been pruned by the time that the node jumped to it.

**Fix.** A jump waits for no contact.

**Cost.** That of [bug 63](a-keeper-fetched-only-the-chains-window.md).
