# After an order, a block of version 0 needs every header above it

- **Bug:** 7102
- **State:** open
- **Found by:** a comparison of the documents with the list of promises
- **Tests:** `TestAfterAnOrderAnOldBlockTakesFewHeaders`

**How it shows.** After an order or a new charter, a client believes an earlier block only if hashes link it to a later one. For the first of 2,000 blocks that takes under 256 headers. If they are from before 1.0.0 it takes 1,999, so a month of them takes minutes. The client keeps what it has proved, [also across runs](an-old-block-timed-out-at-every-try-after-a-rotation.md).

**Cause.** A header of version 0 names only its parent, and has no landmarks.

**Why the client cannot do better.** Those headers are signed, and none but its child has a block's hash. A certificate will not do: the other branch of a fork has one of the same era, and a retired quorum can make one.
A shorter proof needs somebody to sign a new summary of those blocks, which is a new format and was not tried. To do without one brings back bugs 315 and 316, which were wrong answers.

**Cost.** None.
