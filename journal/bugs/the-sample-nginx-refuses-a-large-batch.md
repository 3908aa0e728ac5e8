# The sample nginx refuses a large batch

- **Bug:** 3122
- **State:** fixed
- **Found by:** a model that tested the guides as a user
- **Tests:** `TestNginxPassesABatchThatFitsALargeBlock`

**How it showed.** With blocks of 64 MiB, a batch of 400 full blobs gets nginx's 413. `barge post` retries until its timeout, and says that the batch may still be committed.

**Cause.** `client_max_body_size` in `deploy/nginx.conf` was chosen for payloads and Nitro's batches, and not for large blocks.

**Fix.** The sample passes a batch on while it arrives, and leaves its bound to the node. A fixed bound for the largest blocks would let anybody put 500 MB for each connection on nginx's disk.

**Cost.** A batch must arrive within the node's 20 s, as it must without nginx.
