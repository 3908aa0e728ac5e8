# A node that had just been cut off showed a replaced registry as the one in force

- **Bug:** 119
- **State:** fixed
- **Found by:** a tester who attacked the fixes of the API
- **Tests:** `TestNoRegistryIsShownAsInForceThatMayHaveBeenReplaced`

**How it showed.** After a change had come into force, a follower that still called itself live named a writer whom it had removed.

**Cause.** Only the answer that a name is not registered waited for an inquiry.

**Fix.** Both routes that show the registry wait for an [inquiry](../../docs/reads.md).

**Cost.** Each such read takes a round trip or two to the validators, and up to two seconds more while many ask. Not measured.
