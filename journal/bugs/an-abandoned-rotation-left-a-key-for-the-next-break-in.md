# An abandoned rotation left a key for the next break-in

- **Bug:** 12601
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestASignerDoesNotTakeTheNetworkKeyOfAnAbandonedRotation`

**How it showed.** It was found by reading. At a signer, `barge charter rotate --network-key` makes a key for the node, and uses it when it is run again. If that second run came only after a later break-in, it rotated in a key that the thief had.

**Cause.** The key counted as new for as long as no charter had it.

**Fix.** It counts as new for an hour. After that the command makes another, and asks for it to be copied. All keys that were made at the signer stay on its list, so a plain rotation takes none that the node may lack.

**Cost.** An operator who needs over an hour for the copy must copy another key. A break-in within that hour is not covered.
