# Strangers took a node past 1 GB with Nitro reads

- **Bug:** 32
- **State:** fixed
- **Found by:** an independent review of the API
- **Tests:** `TestNitroReadersWhoWaitForATurnHoldNoBuffer`

**How it showed.** 4,000 reads of a payload raised a node's memory to 1.1 GB.

**Cause.** Each kept a buffer of 207 KB while it waited for its next turn, outside the limit on answers.

**Fix.** A read has that buffer only while it writes a blob, and so counts among the answers.

**Cost.** Not measured.
