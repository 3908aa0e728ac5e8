# A new proxy told Nitro a size that it then refused

- **Bug:** 6664
- **State:** fixed
- **Found by:** a model that tested the changes to orders
- **Tests:** `TestAProxyNamesTheSizeOfAttestedBatchesBeforeItsFirstStore`

**How it showed.** In a declared namespace, a proxy named 16 MiB from each start until its first store, and then refused a batch of 13 MiB.

**Cause.** The fix of bug 6105 did not wait for the search for the declaration, and took unknown for absent.

**Fix.** It waits, and in doubt names the smaller size, which both kinds of certificate take.

**Cost.** Without a scope, the call takes a second if it is repeated at once, and three in a stall, where it took 0.01 s (bug 6824). A proxy that has yet to learn that an old chain has attestations still names 16 MiB.
