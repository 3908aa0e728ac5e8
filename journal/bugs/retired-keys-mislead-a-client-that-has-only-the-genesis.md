# Retired keys mislead a client that has only the genesis

- **Bug:** 5037
- **State:** partly fixed
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestARetiredQuorumMisleadsNoClientThatHasOnlyTheGenesis`, `TestARetiredQuorumMisleadsNoClientThatHearsNobodyElse`

**How it showed.** A charter replaces all validators, whose old keys go on signing a branch without that charter. A new client has no checkpoint, and two nodes. The nearer one serves that branch, and the client believes its block, though the other node is honest.

**Cause.** By the genesis those keys are a quorum, so their certificate and testimony hold. The client waits for no other node.

**Fix.** Before a new client believes its first testimony, it waits until most nodes have shown their last block, for a second at most.
That alone failed. The false block had been verified before the charter was learned, and lay above its first height, so it did not count as retired. A block that contradicts the known charters is now overruled, whenever it was verified.

**What is left.** A client that hears from no honest node in time gets the same answers as on a chain that never had the charter. Only a checkpoint protects it, or a node. A client now [keeps one by default](a-client-without-a-checkpoint-forgot-its-charters.md), so this is left only for charters that it has never seen. The contract also takes a retired quorum's word for its own heights.

**Why the rest has no fix.** The retired keys can sign all that the first validators would have, and a client must believe that on a chain which never changed its charter. To wait longer for the other nodes only moves the limit.
To wait for most of them without a limit would cover a slow honest majority. But one node of three must be enough for a read, which `TestOneNodeOfThreeIsEnoughForAReadWhileTheValidatorsAnswer` checks, and the client cannot tell two dead nodes from two slow ones.

**Cost.** Up to a second, once, if half of a client's nodes are silent.
