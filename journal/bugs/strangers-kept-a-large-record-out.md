# Strangers kept a token holder's large record out

- **Bug:** 11003
- **State:** fixed
- **Found by:** a model that tested the guards against bad input
- **Tests:** `TestNoAmountOfStrangersUploadsKeepsATokenHoldersLargestPayloadOut`

**How it showed.** A stranger held 114 signed repeats whose bodies never came. A token holder's record of 13 MiB got 429 in all 36 tries. `5fd37a32` has it too.

**Cause.** A large upload must find its size and a reserve of an eighth free, or a group that holds more than that. Token holders are sure of half of the memory for posts. But half of 32 MiB is less than the largest payload with the reserve, so strangers could hold too much to leave room and too little to be evicted.

**Fix.** That memory is at least 44 MiB, half of which holds both. To refuse a stranger's repeat from its headers would not do: a former writer's repeat repairs damaged blobs, and anybody can replay a signature. To leave the reserve out of the comparison still shuts out a payload of 16 MiB.

**Cost.** Under a flood, a node with blocks of under 5.5 MiB may hold 12 MiB more.
