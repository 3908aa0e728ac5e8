# A charter could name an operator's key that nobody held

- **Bug:** 922
- **State:** fixed
- **Found by:** reading the rules for charters against their design
- **Tests:** `TestWhatACharterMayBe`, `TestValidatorsReplaceALostOperatorsKeyWhileAProxyServes`

**How it showed.** `--set operator=` took any point of the curve, so about half of all mistyped keys. No ticket, registry or order could then be signed until a quorum had replaced it.

**Fix.** The proposal carries the new key's signature on a recent block, which `barge charter consent` makes.

**Cost.** One more command for that change.
