# The sample nginx refuses a large batch

- **Bug:** 3122
- **State:** open
- **Found by:** a model that tested the guides as a user
- **Tests:** `TestNginxPassesABatchThatFitsALargeBlock`

**How it shows.** With blocks of 64 MiB, a batch of 400 full blobs gets nginx's 413. `barge post` retries until its timeout, and says that the batch may still be committed.

**Cause.** `client_max_body_size` in `deploy/nginx.conf` was chosen for payloads and Nitro's batches, and not for large blocks.

**Suggested fix, untried.** Allow a block and a quarter.
