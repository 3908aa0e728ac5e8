# A keeper with a new disk did not wait for a twin that was a validator

- **Bug:** 122
- **State:** fixed
- **Found by:** a tester who attacked the fixes of the store
- **Tests:** `TestAKeeperGetsOlderBlocksFromAnyValidatorThatWasAway`, `TestAKeeperKeepsProbingItsTwinThoughThatIsAValidator`, `TestTwoKeepersRefillEachOther`

**How it showed.** Two validators kept an hour. One got a new disk while the other was paused for 10 s, and came back with only the chain's window. After the second disk was replaced too, the older blobs were gone.

**Cause.** A node does not know which of its contacts keep more, cannot wait for all (bug 108), and could not take older blocks after its jump.

**Fix.** It can now, and it goes on visiting every contact that has not said that it lacks them. A first fix let the operator mark a contact `twin = true`, to be waited for. That mark now only keeps the contact dialed between the tours.

**Cost.** That of [bug 63](a-keeper-fetched-only-the-chains-window.md). A follower may take up to an hour to find that an unmarked validator is back.
