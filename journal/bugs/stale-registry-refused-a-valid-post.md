# A node refused a valid post for good, by a registry that had been replaced

- **Bug:** 10
- **State:** fixed
- **Found by:** an independent review of the API, and two checks of the promises
- **Tests:** `TestNothingIsRefusedByARegistryThatMayHaveBeenReplaced`, `TestAPostIsJudgedByTheRegistryThatArrivesWhileItWaits`

**How it showed.** A node that was stalled on an old disk, or had just been cut off, answered 403 to a post that the chain allowed.

**Cause.** It trusted its own registry unless it knew that it was syncing, and it calls itself live for some seconds after a cut.

**Fix.** A refusal by the registry waits for an [inquiry](../../docs/reads.md), and the post is then judged again. Without one the answer is 503. So it is for a signature that seems to be from the future, and for the answer that a namespace is not registered.

**Cost.** Such a refusal takes a round trip or two to the validators, and up to two seconds more while many ask. Not measured.
