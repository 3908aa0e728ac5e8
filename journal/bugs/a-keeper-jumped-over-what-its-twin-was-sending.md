# A keeper gave up its whole window while its twin was sending it blocks

- **Bug:** 120
- **State:** fixed
- **Found by:** a tester who attacked the fixes of the store
- **Tests:** `TestAKeeperDoesNotJumpOverWhatAContactIsSendingIt`

**How it showed.** A node was away for a little longer than `storage.keep`. It fetched from its twin, a validator, for one tour, and then jumped to the edge of the chain's window.

**Cause.** Its next block was in the twin's grace, where a peer sends blocks and offers no edge. Such blocks did not hold off a jump, and validators were waited for only during the first tour, even after a jump.

**Fix.** A contact that sends expired blocks is waited for, and visited, until they lead into the window or it offers its edge. The wait ends twice the grace after those blocks left the window, so a slow liar cannot draw it out. Each new search for an edge has a whole tour.

**Cost.** A contact that sends such a block and stops delays the jump by up to twice the grace (two hours at most) and 5 s. A second jump may take another tour. Not measured.
