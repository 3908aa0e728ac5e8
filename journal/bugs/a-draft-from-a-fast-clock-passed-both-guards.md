# A draft from a fast clock passed both guards against a stale order

- **Bug:** 12201
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestADraftFromAFastClockIsRefused`

**How it showed.** A draft was written on a machine whose clock was a day ahead, and the chain went on without an order. When that draft was signed later, the command and the node both took it. The order spread, gave up 80 blocks and a receipt, and all four validators stopped serving.

**Cause.** Both guards compared dates in one direction. A negative age is below any limit, and every block seems older than a draft of tomorrow.

**Fix.** `barge order` refuses a draft that is dated more than `--max-age` ahead. A node refuses an `order.json` that gives up blocks of its own if the draft's date has yet to come, since it cannot tell which came first.

**Cost.** An operator whose own clock is over an hour slow must correct it, or raise `--max-age`. The guards still go by dates. So such a draft passes if it is signed and used within an hour after its false date, on a chain that has stood still since before that date.
