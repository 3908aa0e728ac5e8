# The guide's frame size stopped an OP chain

- **Bug:** 552
- **State:** fixed
- **Found by:** a run of a whole OP Stack chain
- **Tests:** `TestTheGuidesFrameSizeIsOneThatOPDerives`

**How it showed.** With `--max-l1-tx-size-bytes=8388608`, which the guide allowed, 30 s without a quorum made a large frame. The put succeeded, and the verifier stayed at block 36 while the sequencer reached 140.

**Cause.** OP caps a frame at 1,000,000 bytes when it derives, and not when it posts. The guide was written from the DA client alone.

**Fix.** The guide says 786,432, and names the cap.

**Cost.** None. That size derived 384 kB a second, and 1,000,000 only 285.

**An attempt to break the fix,** by a model that did not write it, found nothing. A whole OP chain took 7.2 MB of transactions during 45 s without a quorum.

| Frame size | Throttling | Largest put | All derived after |
|---|---|---|---|
| The guide's | On | 704,532 | 11 s |
| The guide's, with four frames a channel | Off | 786,432 | 14 s |
| 1,000,000, the most that the guide allows | Off | 966,183 | 11 s |
| 8,388,608, as a control | Off | Over 7.2 MB | Never |
