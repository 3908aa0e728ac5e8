# A key that its group could read was refused

- **Bug:** 489
- **State:** fixed
- **Found by:** a model-written review of `b930fe78`
- **Tests:** `TestAKeyMayBeReadThroughItsGroup`

**How it showed.** With a key of mode 0440 that belongs to root and the node's group, as Kubernetes mounts it, the node said to run `chmod 600`, and then could not read it.

**Cause.** The check refused any permission for the group.

**Fix.** It refuses only permissions for others.

**Cost.** None.

**Checked.** A model-written second reading noted that a key which its group can write is accepted too. The test fails without the fix.
