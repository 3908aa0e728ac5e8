# With large blocks, a payload chokes itself on a narrow uplink

- **Bug:** 4205
- **State:** fixed
- **Found by:** a model that tested the clients and connectors
- **Tests:** `TestAPayloadGetsThroughANarrowUplinkAlthoughBlocksAreLarge`

**How it showed.** With `max_blobs` 64, two runs of `barge post` of 16 MiB over 2 Mbit/s exited with 5. They sent 59 MiB, and saved 24 to 40 of 129 blobs. With default blocks the same link saved it in 71 s.

**Cause.** The feeder uploads two blocks' worth at once, so most batches miss the node's 20 s. A rerun uploads committed pieces again.

**Fix.** A client begins with twelve pieces of a payload under way, as on a chain with default blocks. From each answer it learns how many its link carries in 8 s, and keeps that for later payloads.

**Cost.** On a chain with large blocks, a client's first payload of over 1.5 MiB takes about one block longer. So does each `barge post` of that size.
