# A hung disk and a charter stopped the whole proxy

- **Bug:** 12105
- **State:** fixed
- **Found by:** a model that tested the clients and connectors
- **Tests:** `TestADiskThatHangsHoldsUpNoCallForLong`

**How it showed.** The disk with a proxy's checkpoint hung, and then a validator rotated its keys. Every put and read failed until the disk returned. The proxy reported a stall, and told its batcher to fall back.

**Cause.** The Go client wrote its checkpoint under a mutex that every verified block takes.

**Fix.** One goroutine writes the file for as long as there is news. Callers wait for it until 2 s after it began.

**Cost.** If the write takes over 2 s and the program then ends, its next run has the older checkpoint, as after a write that fails.
