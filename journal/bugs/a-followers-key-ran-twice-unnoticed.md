# A follower's key runs twice unnoticed

- **Bug:** 1006
- **State:** fixed
- **Found by:** the black box, with seed 4013
- **Tests:** `TestTheNewerOfTwoCopiesOfAFollowerStops`

**How it shows.** G6 says that of two processes with one key the newer stops. A copy of a follower's home was started beside the original, and both were live for the minute that the box waits. Neither logged a word about it.

**Cause.** The proof [needs three changes of session at one peer](../moves.md#a-key-that-runs-twice). A validator dials every other again, so those come at once. A follower that loses a session takes another peer, and the two copies then stay out of each other's way.

**Fix.** Two copies may never share a peer, so dialing again would not do. Every 10 s a follower sends its presence to one of its validators, which passes it to the validator that the key and the height choose. That one answers with the other process's presence, by the same way.

**Cost.** Two small messages and a signature for each follower in 10 s. A follower without a session with any validator still needs a peer in common.

**The first version stopped the wrong copy** in one run of that test. A presence lay at the validator for up to 10 s, so a copy that was 2 s newer took the two for equally old, and won the tie. That validator now shows both at once, and the exchange takes two round trips.
