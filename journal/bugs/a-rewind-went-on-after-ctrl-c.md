# barge rewind went on after Ctrl-C, and gave the blocks up

- **Bug:** 334
- **State:** fixed
- **Found by:** a tester of the store
- **Tests:** `TestAnInterruptedCommandGivesNothingUp`

**How it showed.** Ctrl-C or SIGTERM came while `barge rewind` was still only copying blobs. It went on for seconds, gave up 117 blocks and exited with 0. `barge recover` ignored the signal too, and left its order.

**Cause.** The first signal only ends a command's context, and `rewind`, `recover` and `prune` never looked at theirs.

**Fix.** `rewind` looks before each block that it copies and before it changes the store, and `prune` before it opens the store. Both then exit with 1 and say that nothing was given up. Once they have begun to change the store, they finish.
`recover` withdraws its order and exits with 1. If the node has already taken it, the command says so and exits with 5. The removal of the order's file decides which of the two has it.

**Cost.** None.
