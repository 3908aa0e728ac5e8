# A new proxy could not be filled by copying packs

- **Bug:** 10406
- **State:** fixed
- **Found by:** a model that tested the proxy
- **Tests:** `TestANewProxyIsFilledByAnothersPacks`

**How it showed.** A proxy that was first started when over 256 heights had expired was given another's packs. Its gap stayed, and 10 of 10 frames got 503.

**Cause.** A long gap from before the archive's first block is taken for the time before the rollup, and its headers are not fetched.

**Fix.** They are fetched from the first segment that has a pack.
