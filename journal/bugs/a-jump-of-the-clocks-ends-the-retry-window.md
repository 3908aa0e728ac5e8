# A jump of the clocks ends the retry window

- **Bug:** 5018
- **State:** open
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestAJumpOfTheClocksDoesNotEndTheRetryWindow`

**How it shows.** A quorum's clocks jump ahead by an hour or more. A post that was saved a second before then no longer counts as a repeat, so a retry takes a second slot and gets another receipt. The test shows this in the chain's rule, without nodes.

**Cause.** `IsRepeat` goes by elapsed time, to which one block can add a whole retry window. No header tells a jump from a long stall.

**Suggested fix, untried.** Let the retry window pass in uptime too, as the retention does. That changes which blocks are valid, so it needs a new version.
