# The guide did not restore a payload's pointer of `6dca25a`

- **Bug:** 7466
- **State:** fixed
- **Found by:** a model that tested the fixes of the connectors
- **Tests:** `TestAShortPointerOfUnmaskedPiecesIsRestored`, which takes the guide's steps without the new one and then with it

**How it showed.** After the guide's steps, a given-up pointer of 43 bytes from `6dca25a` still got 503.

**Cause.** That release did not mask its pieces. Putting the frame again saves masked ones, which its manifest does not name.

**Fix.** The guide says to put those pieces one by one.

**Cost.** None.
