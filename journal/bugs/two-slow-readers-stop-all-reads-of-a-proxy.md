# Two slow readers stop all reads of a proxy

- **Bug:** 3007
- **State:** fixed
- **Found by:** a model that tested the programs
- **Tests:** `TestTwoSlowReadersFailNoOtherRequest`, `TestAStalledUploadLeavesOthersTheirMemory`, `TestAFrameIsServedInPartsWhileThereIsNoRoomForAllOfIt`

**How it showed.** Two readers each fetched 16 MiB at 2 Mbit/s, which takes 67 s. Meanwhile every read of a 7-byte frame got 429. One chunked `blob.Submit` that stalls does the same to posts.

**Cause.** A read holds its whole frame's share of a budget of 32 MiB while it writes to the client.

**Fix.** A read that finds no room for its whole frame holds eight blobs at a time, or one, from a fair pool. An upload of unknown length gets its memory while it arrives, and posts of up to a blob have a budget of their own. Evicting the slowest reader was not chosen, since a rollup's node on a slow link would then never finish.

**Cost.** Up to 64 MiB more memory with default blocks. A read that is served in parts is cut off if a later part fails, as at a node. An upload that declares its length still holds that much until it ends or its minute is over, and only the batcher can make one.
