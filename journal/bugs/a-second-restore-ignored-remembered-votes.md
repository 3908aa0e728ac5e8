# A quorum that was put back again below a settled height ignored its remembered votes, and forked

- **Bug:** 182
- **State:** fixed
- **Found by:** a tester who attacked the fixes of voting
- **Tests:** `TestARememberedVoteStopsAQuorumThatIsPutBackBeforeTheOrder`, `TestARememberedVoteStopsAQuorumThatIsPutBackAfterTheOrder`, `TestAQuorumThatIsPutBackWithoutTheOrderStops`, `TestAForkSinceTheOrderIsNoticed`, `TestAnOrderSettlesNoForkThatCameAfterIt`, `TestValidatorsOfTwoErasAreNoQuorum`, `TestASignatureHoldsInOneEraOnly`, `TestAPolkaOfAnotherEraIsDroppedUnread`, `TestAHeaderIsProposedAgainOnlyWithAPolkaOfTheSameEra`

**How it showed.** Blocks were given up. Below the settled height, three validators were put back from the same backups again, while the only holder of the new blocks was down. The fourth remembered their votes, but they committed other blocks, and a confirmed blob got 404. The fourth later exited, with an error about a stream and not with `fork:`. By reading, it sent the stream in its record again, which was of the other branch, where the turn was another's.

**Cause.** A recalled statement more than two heights above the chain was taken for one of the abandoned branch.

**Fix.** The order is now part of what is signed: see [eras](../../docs/forks.md#orders-and-eras), and [why](../forks.md#eras). A recalled statement of the validator's era counts at any height, and one from before never does. The three stall, and say why.
If their settings were put back too, they stop and name the order. If nobody who remembers reaches them they still fork, as any restored quorum may, but two branches from since the order are now evidence, where they used to be ignored.

A first fix counted every recalled statement until the validator's first lock under the order. It missed a backup from after that lock, and let a liar keep a validator out before it.

**Cost.** The protocol is `/barge/3` and the store's format 6, and older ones are refused. So is an older signing log that was ever rewritten. A statement or certificate under an order is 8 bytes longer, and a verifier in another language must know `era` to check such a block.
Validators must agree on the order's height to vote together, and an order drops their locks, so all nodes must be stopped for it.
