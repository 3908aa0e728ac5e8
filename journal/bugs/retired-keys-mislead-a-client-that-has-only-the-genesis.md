# Retired keys mislead a client that has only the genesis

- **Bug:** 5037
- **State:** open
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestARetiredQuorumMisleadsNoClientThatHasOnlyTheGenesis`

**How it shows.** A charter replaces all validators, whose old keys go on signing a branch without that charter. A new client has no checkpoint, and two nodes. The nearer one serves that branch, and the client believes its block, though the other node is honest.

**Cause.** By the genesis those keys are a quorum, so their certificate and testimony hold. The client waits for no other node.

**Suggested fix, untried.** Ask most nodes for their newest charter before the first answer. A client that reaches no honest node can only be protected by a checkpoint.
