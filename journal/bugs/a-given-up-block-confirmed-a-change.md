# Blocks that were given up confirmed a change to the registry

- **Bug:** 437
- **State:** fixed
- **Found by:** a tester who attacked the fixes of bugs 416 to 419, with real processes
- **Tests:** `TestNoBlockThatWasGivenUpConfirmsAChange`, `TestAChangeThatRevokesTheOnlyNodeIsConfirmed`

**How it showed.** A client's only node held back the answer to a change until the operator had given its blocks up, and then replayed them. `barge namespace set` exited with 0, 18 s after all nodes had stopped, and the name was not registered.

**Cause.** [Bug 417](an-old-testimony-served-a-long-post.md) had receipts confirmed by a young testimony. A change is decided by a header, which needed none.

**Fix.** The deciding block is confirmed as a receipt's is, whether it shows that the change has won or lost. Otherwise the change ends as pending. A node that the change revokes can give no testimony afterwards, so the client renews its testimony every 5 s while it waits.
The pause that then lets the other nodes follow is 5 s at most. So the call returns within 15 s of the testimony's nonce, and an operator waits that long before restarting the chain.

**Cost.** A change asks for a testimony every 5 s. Where none comes within 10 s (bugs [373](a-validator-without-sessions-with-a-quorum-cannot-testify.md) and [438](a-testimony-that-takes-over-ten-seconds-confirms-nothing.md)), it comes into force but ends as pending. With blocks over 2 s apart, the pause may end before the next block.
A tester of this fix showed one more such case: a revocation of the only node that is asked also ends as pending if the chain stalls for over 10 s before the deciding block. Asked again at another node, it succeeds.
