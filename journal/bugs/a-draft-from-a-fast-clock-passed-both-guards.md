# A draft from a fast clock passed both guards against a stale order

- **Bug:** 12201
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestADraftFromAFastClockIsRefused`, `TestADraftFromAFastClockGivesUpNoBlockAtItsFalseDate`

**How it showed.** A draft was written on a machine whose clock was a day ahead, and the chain went on without an order. When that draft was signed later, the command and the node both took it. The order spread, gave up 80 blocks and a receipt, and all four validators stopped serving.

**Cause.** Both guards compared dates in one direction. A negative age is below any limit, and every block seems older than a draft of tomorrow.

**Fix.** `barge order` refuses a draft that is dated more than `--max-age` ahead. A node refuses an `order.json` that gives up blocks of its own if the draft's date has yet to come, since it cannot tell which came first.

**Second fix.** Such a draft still passed both within an hour after its false date, on a chain that had stood still since before that. It looks just like a fresh draft of a node that has long been stopped. So a starting node now believes a draft's date only if the kept block's is within an hour of it. Otherwise it refuses to give up any block of its own, until the operator has moved its store aside or rewound it.

**Cost.** An operator whose own clock is over an hour slow must correct it, or raise `--max-age`. After an outage of over an hour, a node with given-up blocks exits where it used to answer 503.

**What no guard sees.** A node without later blocks takes any order, and passes it on. The others then stop serving and keep their blocks, so that another order can keep them. A clock that is under an hour fast moves the hour of `--max-age` by as much.
