# `Follow` hung for good on a blob of a block that was given up

- **Bug:** 410
- **State:** fixed
- **Found by:** a tester of the clients and the operator's tools
- **Tests:** `TestAFollowerEndsOnceTheBlockThatItReadsIsGivenUp`, `TestAReadBeginsAgainIfItsBlockIsGivenUp`, `TestAFollowerReadsTheRestOfABlockThatAnOrderKeeps`

**How it showed.** A `barge watch` whose reader was slow had yielded one of a block's three blobs when that block was given up. It then gave no error, and none of the 45 blobs that were saved afterwards. `GetAt` and `GetPayload` could wait likewise until their context ended.

**Cause.** The fix of [bug 312](a-stream-spliced-two-branches.md) covered the wait for the next header only. A node that lacked a blob of a header was taken for a liar, and asked again.

**Fix.** Every read that rests on a block goes through `askUnlessGivenUp`, and a blob is read only while its block counts as kept. `Follow` ends with `ErrGivenUp`. `GetAt` and `GetPayload` have yielded nothing yet, so they begin again on the new branch.

**Cost.** After an order, the next blob waits for the proof that its block was kept, as the next header does.
