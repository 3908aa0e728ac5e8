# A longer retention keeps the short retry window

- **Bug:** 2806
- **State:** fixed
- **Found by:** a model that checked a record of clients' requests
- **Tests:** `TestALongerRetentionLengthensTheRetryWindow`, `TestALongStallEndsTheRetryWindowsOfAllCharters`, `TestRetriesAreSafeForLongerOnceTheRetentionIsRaised`

**How it shows.** A chain begins with a retention of 20 s, and a charter raises it to 18 days. A blob that is posted again after 25 s gets a second slot and another pointer. A rollup that reads by height sees it twice.

**Cause.** `RetryWindow` goes by the retention of the genesis, though the documents speak of the retention.

**Fix.** The window decides which blocks are valid, so the new rule is version 2 of the protocol. Under it a block has the retry window of its own charter's retention. So a commit's window never changes, and never outlasts its blob. One step of elapsed time can end the longest window so far.
`barge charter propose` names version 2 when it raises a retention of under an hour. Chains still begin at version 1, and those with a longer first retention never need 2.

**Rejected.** Entry nodes alone could have answered repeats for longer. But a manifest needs its pieces within the window that validators apply, so an interrupted payload would have been stuck for an hour.

**Cost.** Such a charter needs five sixths of the power, and nodes, signers and clients of 1.0.0 stop at it. `--set version=1` avoids both, and keeps the short window. So does a chain that has already raised its retention, until it goes to version 2.
A signature's lifetime still goes by the first window.
