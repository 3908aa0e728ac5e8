# A busy chain refuses a charter that needs a distant validator

- **Bug:** 6851
- **State:** open
- **Found by:** a model that tested the fixes of charters and full disks
- **Tests:** `TestAFarValidatorIsHeardOnAQuickChainOfSmallBlocks`

**How it shows.** Three validators are near each other and one is far, with `max_blobs` 48 and 16 posts a second. The removal of a near one is refused eight times of eight, because the far one was not heard lately. Without posts it is announced.

**Cause.** Quick blocks outrun the far validator's votes. The fix of bug 1310 allows for that only on chains with large blocks.

**Suggested fix, untried.** Allow for it on every eager chain. That changes the rota in most simulations.
