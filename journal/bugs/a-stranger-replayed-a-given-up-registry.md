# After blocks were given up, a stranger could replay their registries

- **Bug:** 320
- **State:** fixed
- **Found by:** a tester of the operator's tools
- **Tests:** `TestNoRegistryOfGivenUpBlocksIsCommittedAgain`, `TestARegistryMayBeCommittedOnlyInItsEra`, `TestAChangeWhoseEraEndsIsMadeAgain`

**How it showed.** Blocks with four changes to the registry were given up, and the operator repeated them as one. A stranger posted the second of the lost ones, and got a receipt. A leaked key was a writer again, and its post was committed.

**Cause.** The operator signed only a registry's number and content. An order makes numbers free again, and every reader has the registries that had them.

**Fix.** A registry names its [era](../../docs/forks.md#orders-and-eras), and is valid only in that. `ChangeRegistry` takes the era from the latest certificate, and signs again if it ends first.
To name the registry before would not have been enough: the first lost one could still have been replayed, without the later one that undid it.

**Cost.** Protocol `/barge/4` and store format 7, and older ones are refused. Under an order a registry is 8 bytes longer, and a program that signs one itself must set `era`.
