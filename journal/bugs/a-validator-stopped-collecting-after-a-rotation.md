# A validator stopped collecting attestations once it had a new network key

- **Bug:** 1104
- **State:** fixed
- **Found by:** the fix of bug 1102
- **Tests:** `TestValidatorsThatHaveReplacedTheirNetworkKeysStillCollect`

**How it showed.** After all validators had replaced their network keys, as each first rotation does, no block was attested until some of them were restarted. That is how a migrated chain gets its BLS keys.

**Cause.** The attester looked for the key with which the process had started among the members.

**Fix.** It finds its place by its name, as it already did to sign.
