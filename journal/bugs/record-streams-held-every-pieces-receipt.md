# Record streams held the receipts of 64 payloads each

- **Bug:** 11005
- **State:** fixed
- **Found by:** a model that tested the guards against bad input
- **Tests:** `TestAStreamThatIsNotReadHoldsTheReceiptsOfOneLargePayload`

**How it showed.** With 3,900 unread streams, one block of 64 manifests that each named a piece 128 times took a node from 190 to about 800 MB.

**Cause.** A stream prepared 64 frames before it wrote any, each with a receipt for every piece, and no limit counted those.

**Fix.** A run of frames also ends once its manifests have the bytes of the largest one. So a stream holds the receipts of under 256 pieces, at a node and at a proxy.

**Cost.** A proxy reads no further ahead than one payload of 16 MiB, where its pieces are already many.
