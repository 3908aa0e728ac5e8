# A repeated post got its receipt while the blob was damaged, and its bytes were thrown away

- **Bug:** 282
- **State:** fixed
- **Found by:** a tester of the core
- **Tests:** `TestARepeatedPostRepairsItsDamagedBlob`

**How it showed.** A bit of a saved blob flipped on every validator. The client saw 503 and posted it again. It got the old receipt, and the blob stayed 503.

**Cause.** A repeat was answered from the header alone.

**Fix.** Before the API gives a receipt from a block that it already had, it reads that blob, and if it is damaged writes the request's bytes in its place. The other nodes can then repair theirs from it.

**Cost.** A repeat reads its blobs once. A repair that the node had already listed stays in its status until a peer sends that block or the node restarts.
