# Repeats fill a signer's record

- **Bug:** 2111
- **State:** fixed
- **Found by:** a model that tested signing
- **Tests:** `TestARepeatedStatementDoesNotGrowASignersRecord`, `TestNoRequestsBreakASignersPromises`

**How it showed.** A node that was taken over tells its signer of one of its own statements 640,000 times. The record grows to 73 MiB. The true node then cannot open it, also after a restart, and `barge recover` calls it intact.

**Cause.** Each repeat is added to the round. The reply to an open has them all, and may have at most 64 MiB.

**Fix.** A round holds one statement for each position. That also holds when a log is read, so a record that was filled opens again. The list of vouched rows has a limit too.

**Cost.** None.
