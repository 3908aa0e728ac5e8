# Two slow readers stop all reads of a proxy

- **Bug:** 3007
- **State:** open
- **Found by:** a model that tested the programs
- **Tests:** `TestTwoSlowReadersFailNoOtherRequest`

**How it shows.** Two readers each fetched 16 MiB at 2 Mbit/s, which takes 67 s. Meanwhile every read of a 7-byte frame got 429. One chunked `blob.Submit` that stalls does the same to posts.

**Cause.** A read holds its whole frame's share of a budget of 32 MiB while it writes to the client.

**Suggested fix, untried.** Hold a few pieces at a time, or evict the slowest holder. Keep some room for small frames.
