# A new proxy issued a pointer in a declared namespace

- **Bug:** 6108
- **State:** fixed
- **Found by:** a model that tested what a rollup touches
- **Tests:** `TestAHostThatLearnsOfAttestationsByThePostIssuesNoPointer`

**How it showed.** The genesis had no BLS keys, and the validators had rotated. A proxy got a store before any node had answered it, and gave a pointer, which Nitro skips.

**Cause.** It did not look for the declaration, since the only charter that it knew had no attestations.

**Fix.** It always looks, and asks whether the chain has attestations again after the post.

**Cost.** A lookup on chains without attestations too.
