# A backup without the retired key restored nothing

- **Bug:** 4304
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestTheKeysFolderSufficesAfterARotation`

**How it showed.** The operator deleted the retired key from a backup, as the log says. That was `node.key`. The restored validator had both current keys, and did not start.

**Cause.** Loading a home demanded that file before it looked into `keys/`.

**Fix.** Without it, the home goes by the network key that its charters name.

**Cost.** None. At first such a backup [needed `charters/`](keys-without-charters-restored-nothing.md).
