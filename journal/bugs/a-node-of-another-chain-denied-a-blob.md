# A node of another chain helped to deny a saved blob

- **Bug:** 310
- **State:** fixed
- **Found by:** a tester of the clients and the operator's tools
- **Tests:** `TestNoNodeOfAnotherChainHelpsToDenyABlob`

**How it showed.** One of a client's three addresses led to an honest node of another chain, one to a liar, and the third node was restarting. `Get` said "not found" for a saved blob. Two such addresses would do it with no liar.

**Cause.** Since [bug 80](a-post-for-another-chain-was-committed.md) posts name their chain, but reads did not. A refusal carries no proof, so the other chain's 404 or 410 counted toward the majority.

**Fix.** Every request of a `Client` has the header `Barge-Genesis`. A node of another chain answers 400, which counts toward no other refusal.
`TestAnotherChainIsNeverBelieved` now takes the header off, so that it still shows that another chain's blocks are not believed.

**Cost.** 81 bytes in each read. If most of a client's nodes follow another chain and the rest fail, a read ends with that error instead of waiting.
