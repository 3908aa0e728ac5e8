# Another writer chose a payload's format

- **Bug:** 7465
- **State:** fixed
- **Found by:** a model that tested the fixes of the connectors
- **Tests:** `TestAnotherWriterDoesNotChooseAPayloadsFormat`

**How it showed.** Somebody who knew a payload posted its pieces and a manifest of the older format. The owner's post then got that one, which the verifier does not take as a manifest.

**Cause.** The fix of [bug 2515](a-payload-that-is-repeated-across-the-upgrade-is-saved-twice.md) took any such manifest for one from before the upgrade.

**Fix.** It counts only in a block of version 0.

**Cost.** None.
