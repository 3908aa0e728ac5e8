# Strangers kept a token holder's large record out

- **Bug:** 11003
- **State:** fixed
- **Found by:** a model that tested the guards against bad input
- **Tests:** `TestNoAmountOfStrangersUploadsKeepsATokenHoldersLargestPayloadOut`

**How it showed.** A stranger held 114 signed repeats whose bodies never came. A token holder's record of 13 MiB got 429 in all 36 tries. `5fd37a32` has it too.

**Cause.** A large upload must find its size and a reserve of an eighth free, or a group that holds more than that. Token holders are sure of half of the memory for posts. But half of 32 MiB is less than the largest payload with the reserve, so strangers could hold too much to leave room and too little to be evicted.

**Fix.** An upload that leaves its group within its half needs no reserve, and the memory is 288 KiB larger, so that half of it holds the largest payload.

To refuse a stranger's repeat from its headers would not do: a former writer's repeat repairs damaged blobs, and anybody can replay a signature. We first raised the memory to 44 MiB, half of which holds the reserve too. That passed the new test, but cost 12 MiB, and `TestPayloadsThatWaitKeepNoOtherSenderOut` no longer filled it.

**Cost.** While the other group holds its half, a sender's largest payload can leave no room for its own small posts.
