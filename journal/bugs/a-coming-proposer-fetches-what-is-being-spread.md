# A coming proposer fetches blobs that are just being spread

- **Bug:** 6421
- **State:** fixed
- **Found by:** the simulator's bound on work, on seed 8009037
- **Tests:** `TestFetchingWhatIsBeingSpreadStaysWithinTheBoundOnWork`, `TestTheNextProposerAsksForNothingUntilItKnowsWhatAFullBlockHolds`

**How it showed.** In the first round of a chain of four, a validator asked for two offered blobs, and their shards completed them 8 ms later. The answers came all the same, as stripes and as pieces. With about four copies, it had received 2.4% more than the bound allows.

**Cause.** A request cannot be taken back. The bound had also not yet counted those blobs as named: a part names only a row, and the seal was still to come.

**Fix.** The next proposer waits for a full block's rows, seal or decision before it fetches.

**Cost.** It may fetch later. At Harbor's load a small post's mean wait was about 0.61 s with and without this and the fixes of bugs 1064 and 7222, in three runs each. Those blocks are not full, and we did not time full ones. The change moved a test onto [bug 4005](a-tight-link-drowned-in-its-own-requests.md).
