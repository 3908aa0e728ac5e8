# A client without a checkpoint forgot its charters

- **Bug:** 13401
- **State:** fixed
- **Found by:** a model that read the documents
- **Tests:** `TestRetiredKeysMisleadNoLaterRunOfAClientThatNamesNoCheckpoint`, `TestTestChainsAndLocalNodesLeaveNoCheckpoint`

**How it showed.** A Go program left `Config.Checkpoint` empty, and saw a charter replace all validators. At its next start it believed a block that their retired keys had signed.

**Cause.** The empty value meant that nothing is kept, so every run was as exposed as [a first one](retired-keys-mislead-a-client-that-has-only-the-genesis.md).

**Fix.** It now means a file in the user's cache folder, named by the genesis and [a node's address](a-rehearsal-locked-a-user-out-of-the-real-chain.md). `os.DevNull` keeps none. The file is written only once there is a charter or an order.
There is no default if all nodes are on the same machine, or the chain's ID is a test's. Tests make many histories from one genesis, and one would teach the next its charters.

**Rejected.** To refuse an empty value would stop every program that leaves it out, on chains that never change their charter too.

**Cost.** A library writes a file that its caller did not name. A program without a cache folder, as in a container that keeps nothing, gains nothing.
