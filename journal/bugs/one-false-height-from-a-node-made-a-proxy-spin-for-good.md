# One false height from a node made a proxy spin for good

- **Bug:** 10410
- **State:** fixed
- **Found by:** a model that tested the proxy
- **Tests:** `TestAMadeUpHeightHoldsUpNoRead`

**How it showed.** One node of three gave 2^64 − 1 as an expired blob's height. The read failed, and the idle proxy took up to two cores from then on.

**Cause.** The claim went to the archive unchecked, where a loop up to that height never ended.

**Fix.** A height far above the chain is passed over, and the archive refuses any of 2^63 or more.
