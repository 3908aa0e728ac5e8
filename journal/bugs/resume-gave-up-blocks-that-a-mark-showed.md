# `barge resume` gave up blocks that a mark showed

- **Bug:** 6203
- **State:** fixed
- **Found by:** a model that went through the fault model's exceptions
- **Tests:** `TestResumeGivesUpNoBlockThatAMarkShowsCommitted`

**How it showed.** Three homes of four went back by three blocks, one with a reboot, and the fourth validator was down. The operator resumed the rebooted one. The order also reached the other two, whose marks showed those blocks, and they went on without them.

**Cause.** The order excused all of a validator's own traces, although those leave no doubt.

**Fix.** It excuses missing answers, and a precommit that may not have been decided. A commit, an announced charter or an era holds the validator back until it has them, or an order gives them up.

**Cost.** Such validators need [an order](../../docs/recovery.md#giving-up-blocks) before `barge resume`. Tests that stage a fork must now reboot the restored machines.
