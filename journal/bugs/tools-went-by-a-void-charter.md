# After a rollback the commands went by the void charter

- **Bug:** 2503
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestASecondOrderRevivesNoVoidCharterAndItsLinkIsNotLost`

**How it showed.** An order undid a charter that replaced a validator. On that sound node `barge verify` called 136 of 210 blocks damaged, `order` wrote no draft, and `recover` called it a follower.

**Cause.** Only a running node applied its order to the charters. The commands loaded the stale link.

**Fix.** A home obeys its last order when it is loaded. See [bug 2502](a-second-order-revived-a-void-charter.md).

**Cost.** As there.
