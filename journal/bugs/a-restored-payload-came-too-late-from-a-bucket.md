# A restored payload came too late from a bucket

- **Bug:** 7034
- **State:** fixed
- **Found by:** a model that tested what a rollup touches
- **Tests:** `TestADistantStoreGivesARestoredPayloadWithinASecond`

**How it showed.** From a bucket 50 ms away, every read of a restored payload took about 1.9 s, so op-node's timeout of 1 s never let it pass.

**Cause.** The proxy read all 257 blocks after the first piece before it looked for the manifest among them.

**Fix.** That of [bug 7032](a-restored-payload-with-a-late-manifest-got-503.md): it looks the manifest up directly. It also stops at the first copy that it finds, and no longer reads the payload twice if the manifest is the pointer's own.

**Cost.** None.
