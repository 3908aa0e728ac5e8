# A post that read no body kept its turn until its commit

- **Bug:** 1203
- **State:** fixed
- **Found by:** a test of the fix of bug 1004
- **Tests:** `TestNoOtherPayloadServesThePointerOfAGivenUpOne`

**How it showed.** After restoring a pointer, a client's next read got 429.

**Cause.** A request gives up its turn at the node's CPU when it reads its body. A post of bytes that the node makes reads none, so its whole wait for the block was charged as work. The note that dates a false Nitro certificate is such a post too.

**Fix.** Every post gives up its turn before it waits.

**Cost.** None.
