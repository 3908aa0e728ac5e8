# A keeper gave up its whole window while its twin was sending it blocks

- **Bug:** 120
- **State:** fixed
- **Found by:** a tester who attacked the fixes of the store
- **Tests:** `TestAKeeperGetsWhatASlowContactIsSendingIt`

**How it showed.** A node was away for a little longer than `storage.keep`. It fetched from its twin, a validator, for one tour, and then jumped to the edge of the chain's window.

**Cause.** Its next block was in the twin's grace, where a peer sends blocks and offers no edge. Such blocks did not hold off a jump, and validators were waited for only during the first tour, even after a jump.

**Fix.** The jump gives up nothing, and the node fetches the rest from its twin afterwards. A first fix had it wait for a contact that was sending expired blocks, which caused bugs 167 and 168.

**Cost.** That of [bug 63](a-keeper-fetched-only-the-chains-window.md).
