# The verifier kept a void first charter

- **Bug:** 7261
- **State:** fixed
- **Found by:** a model that read the contract
- **Tests:** `TestAnOrderThatReturnsToAnOlderBranchVoidsTheFirstCharter`, `TestEveryLoaderAndTheContractAgreeWithTheTreeOfBlocks`

**How it showed.** A verifier starts under a charter. An order keeps a longer branch without that charter, of an older era or of a fork. The verifier then accepted what the void charter's keys signed for the new era, and called the chain's true blocks invalid. It did the latter also after it had dropped its first charter.

**Cause.** It knew only the height of that charter's announcement, and not its era or hash. Any block of a lower charter was invalid.

**Fix.** The constructor takes both, and that announcement is judged like any block. Without a charter the verdict is `Unknown`. While a lacking order may have voided the charters, a block that contradicts them gets `LacksOrder`. The model of the tree now checks such verifiers, which it used to drop.

**Cost.** The constructor needs the output of this release's `barge contract start`.

**Checked.** With the old rules for the first charter and for lower ones put back, both tests fail. The forged block is then valid, and the true one invalid.
