# A contact that dripped expired blocks held a keeper back

- **Bug:** 168
- **State:** fixed
- **Found by:** a tester who attacked the fixes of the store
- **Tests:** `TestAContactThatDripsExpiredBlocksDoesNotHoldAKeeperBack`, `TestPeersThatAreSilentOrSlowDoNotKeepOlderBlocksFromAKeeper`

**How it showed.** A faulty contact sent one expired block at a time. After two minutes the keeper had gained 42 blocks of 3,900, and was still waiting for it.

**Cause.** The first fix of bug 120 waited for a contact that sent expired blocks, and each block renewed the wait for up to twice the grace.

**Fix.** A jump waits for no contact. While the node fetches what it skipped, it also asks another peer every 5 s, and stays with whichever delivers.

**Cost.** That of [bug 63](a-keeper-fetched-only-the-chains-window.md).
