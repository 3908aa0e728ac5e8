# `barge namespace remove` denied a name that was then registered

- **Bug:** 93
- **State:** fixed
- **Found by:** a tester of the operator's tools
- **Tests:** `TestCommandLine`

**How it showed.** A `set` timed out. `remove` said that the name is not registered, and seconds later it was.

**Cause.** An edit that did not apply ended the command before anything had taken the next sequence number, as in bug 83.

**Fix.** Such a command first puts an unchanged registry in force. If the earlier change gets in before it, the edit is applied to that. `test/testdata/registry.txt` has the case.

**Cost.** Exit code 3 comes after about four blocks, and raises the sequence number.
