# A jump of the clocks ends the retry window

- **Bug:** 5018
- **State:** open
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestAJumpOfTheClocksDoesNotEndTheRetryWindow`

**How it shows.** A quorum's clocks jump ahead by an hour or more. A post that was saved a second before then no longer counts as a repeat, so a retry takes a second slot and gets another receipt. The test shows this in the chain's rule, without nodes.

**Cause.** `IsRepeat` goes by elapsed time, to which one block can add a whole retry window. No header tells a jump from a long stall.

**An attempt that failed.** We let one block add only two lifetimes of a signature to the elapsed time. The test then passes. But a real stall no longer ends the window either: for an hour after it, a repeat gets a receipt that is as old as the stall, and may have expired.
Package `client` refuses such a receipt, since a lying node could pass it off, and no block may have the blob again. So a batcher that retries after an outage of over an hour would be stuck for another hour. That is worse than a second copy. Counting the window in uptime has the same effect.

**A second attempt, which was taken back.** At version 4 a header could add only two lifetimes, and a validator prevoted for that only if its monotonic clock showed the last block to be younger. That needs no new field. The commit "Let validators vouch that a step of block time is a jump" has it. In the simulator all clocks jumped by two hours, with five seeds for each row:

| Validators that restart, of four | The retry gets its first receipt | Longest wait for a block |
|---|---|---|
| 0 or 1 | 10 of 10 | 1.4 s |
| 2 | 0 of 5 | 17 s |
| 4 | 0 of 5 | 2.6 s |

So it helps only while a quorum keeps running, and the proposer is honest. And where it works, it brings back the harm of the first attempt. By reading, package `client` judges a receipt, and a payload's pieces, by their dates, as any other program that compares `expires_at` does. It would refuse the first receipt, and no block could give it another for an hour. A second copy is the smaller harm.

**Why it is a bug, and no limit of the fault model.** A validator that keeps running can see the jump. A third attempt needs clients that accept an old receipt during it, and programs that compare dates would not.
