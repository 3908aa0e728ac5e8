# With large blocks, a payload chokes itself on a narrow uplink

- **Bug:** 4205
- **State:** open
- **Found by:** a model that tested the clients and connectors
- **Tests:** `TestAPayloadGetsThroughANarrowUplinkAlthoughBlocksAreLarge`

**How it shows.** With `max_blobs` 64, two runs of `barge post` of 16 MiB over 2 Mbit/s exited with 5. They sent 59 MiB, and saved 24 to 40 of 129 blobs. With default blocks the same link saved it in 71 s.

**Cause.** The feeder uploads two blocks' worth at once, so most batches miss the node's 20 s. A rerun uploads committed pieces again.

**Suggested fix, untried.** Bound the uploads under way, as the client's window does for reads.
