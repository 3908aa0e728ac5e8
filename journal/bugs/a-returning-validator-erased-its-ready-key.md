# A validator that was being added again erased the key that it had called ready

- **Bug:** 7001
- **State:** fixed
- **Found by:** a model that tested changes of the validators
- **Tests:** `TestNoKeyIsErasedWhileItsReadinessCounts`

**How it showed.** An approved proposal brought a removed validator back. It showed its readiness, its old window ended, and it erased the voting key. The charter was then announced, and the chain halted.

**Cause.** The erasure looked only at announced charters.

**Fix.** Before a key that a charter has had signs its readiness, the home notes that height in `readiness.json`. The key stays until no proposal could use that signature. A newcomer repeats it for as long as its proposal stands.
Looking at the open proposals was not built, since a signer has none.

**Cost.** Such a key can stay about 4,000 blocks longer. A node that lies to its signer about the height can keep it from erasing the key.
