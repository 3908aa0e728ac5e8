# A payload that is repeated across the upgrade is saved twice

- **Bug:** 2515
- **State:** open
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestAPayloadWithAnOlderManifestIsNotSavedAgainByARepeat`

**How it shows.** The same payload is posted just before and after the upgrade, as when the stop cost its answer. It gets another height and commitment. A repeated blob gets its old receipt.

**Cause.** The manifest's format has changed, and `commitPayload` looks for none in the older one.

**Suggested fix, untried.** Look for that too, within the retry window.
