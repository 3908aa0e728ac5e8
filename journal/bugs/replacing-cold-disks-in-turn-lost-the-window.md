# Replacing cold disks in turn lost the window

- **Bug:** 9350
- **State:** fixed
- **Found by:** a model that followed the runbook on four validators
- **Tests:** `TestReplacingEveryColdDiskInTurnLosesNoBlob`, `TestAValidatorVotesWhileItsColdDiskHangsIsUnmountedAndIsLost`

**How it showed.** A script gave each running validator a new cold disk, ran `barge cold lost --replaced`, and waited for `/readyz`. That answered at once, and all 1,600 old blocks were gone everywhere. No release had the bug.

**Cause.** `/readyz` did not look at cold folders. A node only stopped being live once it had recorded which blocks it had lost, which takes a pass over the index.
`barge status` did look, but a folder stayed `ok` until its next turn, a second later, and `unknown` passed too.

**Fix.** Both fail while a folder with blobs is neither `ok` nor `full`. They first read the operator's word from the fast disk, so it counts as soon as the command returns.
The loss is counted before the folder forgets its files, and the node is not live until its loop has seen that count.

**Cost.** A load balancer now passes over a node whose cold disk is unmounted or hangs, although it takes posts.

**Limit.** As with any damage, a node that gets too few of the lost blocks back in a trial calls itself live again, since no node may have them. Its status still has the line `repair`.

**Since.** The trial is gone: see [12350](a-stalled-refill-passed-for-live.md). Such a node is now `filling`, and serves.
