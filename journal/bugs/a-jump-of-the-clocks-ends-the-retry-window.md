# A jump of the clocks ends the retry window

- **Bug:** 5018
- **State:** open
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestAJumpOfTheClocksDoesNotEndTheRetryWindow`

**How it shows.** A quorum's clocks jump ahead by an hour or more. A post that was saved a second before then no longer counts as a repeat, so a retry takes a second slot and gets another receipt. The test shows this in the chain's rule, without nodes.

**Cause.** `IsRepeat` goes by elapsed time, to which one block can add a whole retry window. No header tells a jump from a long stall.

**An attempt that failed.** We let one block add only two lifetimes of a signature to the elapsed time. The test then passes. But a real stall no longer ends the window either: for an hour after it, a repeat gets a receipt that is as old as the stall, and may have expired.
Package `client` refuses such a receipt, since a lying node could pass it off, and no block may have the blob again. So a batcher that retries after an outage of over an hour would be stuck for another hour. That is worse than a second copy. Counting the window in uptime has the same effect.

**What could work.** Validators that run through a jump can tell it by their monotonic clocks, and could vouch for it in a new field of the header. That needs a new version, and does not help if they were restarted.
