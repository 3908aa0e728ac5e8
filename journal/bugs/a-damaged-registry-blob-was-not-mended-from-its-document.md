# A damaged registry blob was mended neither from its document nor by a repeat

- **Bug:** 421
- **State:** fixed
- **Found by:** a tester of the operator's tools
- **Tests:** `TestADocumentIsASpareForItsDamagedBlob`, `TestARepeatedRegistryRepairsItsDamagedBlob`

**How it showed.** The block that carried a registry was damaged at every validator, though each had the same bytes in `documents/`. The blob stayed 503, and a follower on an empty disk could not pass that block.
`POST /v1/registry` with those bytes got the old receipt, and mended nothing.

**Cause.** The search for spare copies looked only in other blocks. The fix of [bug 282](a-repeat-got-a-receipt-for-damaged-bytes.md) had left out the route for registries.

**Fix.** That search takes a registry from its document, which is checked against the hash. A repeated registry mends its blob before it gets its receipt, like any other post.

**Cost.** A repeated registry, which anybody can send, reads its blob once. So does each search of a listed block that has one.
