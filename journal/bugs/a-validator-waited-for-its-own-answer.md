# An archive validator with a new disk waited for an answer from itself

- **Bug:** 107
- **State:** fixed
- **Found by:** a tester of the core, who attacked the fix of bug 82
- **Tests:** `TestAValidatorDoesNotWaitForItself`

**How it showed.** Every node was up, and the validator stayed at height 0. Its status said to start a contact that was the node itself.

**Cause.** A validator's contacts list every validator, itself too, and the new search for older blocks waited for each.

**Fix.** The search leaves out the node's own key.

**Cost.** None.
