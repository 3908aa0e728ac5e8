# The guide's frame size stopped an OP chain

- **Bug:** 552
- **State:** fixed
- **Found by:** a run of a whole OP Stack chain
- **Tests:** `TestTheGuidesFrameSizeIsOneThatOPDerives`

**How it showed.** With `--max-l1-tx-size-bytes=8388608`, which the guide allowed, 30 s without a quorum made a large frame. The put succeeded, and the verifier stayed at block 36 while the sequencer reached 140.

**Cause.** OP caps a frame at 1,000,000 bytes when it derives, and not when it posts. The guide was written from the DA client alone.

**Fix.** The guide says 786,432, and names the cap.

**Cost.** None. That size derived 384 kB a second, and 1,000,000 only 285.
