# Damaged notes of readiness stopped the erasure of keys

- **Bug:** 7721
- **State:** fixed
- **Found by:** a model that read the fixes of the keys
- **Tests:** `TestDamagedNotesOfReadinessPutErasureOffAndNoMore`

**How it showed.** With a damaged `readiness.json` a node erased no retired key, for good. If it signed a readiness, it dropped the other keys' notes instead, and could erase one whose signature still counted.
With `null` in the file that signature made it panic. This was shown in the package's test, and not on a running node.

**Cause.** The file's two readers had one rule each for damage: to give up, and to take it for empty.

**Fix.** One reader serves both. It takes lost notes to mean that any key may have signed until the present height, and writes that in their place.

**Cost.** After such damage no key is erased for 4,160 blocks.
