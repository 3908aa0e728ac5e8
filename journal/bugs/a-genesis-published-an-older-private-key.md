# A genesis published an older private key

- **Bug:** 4705
- **State:** fixed
- **Found by:** a model that tried to break the fix of [bug 3113](an-older-private-key-was-published.md)
- **Tests:** `TestNoGenesisPublishesAWritersPrivateKey`

**How it showed.** `barge genesis --registry` took 7 of 16 seeds of `b930fe78` for writers.

**Cause.** Only changes of the registry were checked, and not the first one.

**Fix.** Assembling a genesis makes the same check.

**Cost.** None.
