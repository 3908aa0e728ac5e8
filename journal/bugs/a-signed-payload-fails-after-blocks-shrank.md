# A fresh client cannot post a signed payload after blocks have shrunk

- **Bug:** 4204
- **State:** fixed
- **Found by:** a model that tested the clients and connectors
- **Tests:** `TestAFreshClientPostsASignedPayloadAfterBlocksHaveShrunk`

**How it showed.** A charter lowered `max_blobs` from 12 to 3. With no checkpoint, `barge post --key` of 1 MiB exited with 5 in five of five runs. With a kept checkpoint only the first run failed.

**Cause.** The feeder sizes its batches by the genesis's charter, and splits them only on a 413. A node answers a signed batch that is too large with 400.

**Fix.** A signed batch that fits no block gets 413 from a node, and `ErrTooLarge` from the client, so the feeder halves it.

**Cost.** That error used to be `ErrInvalid`.
