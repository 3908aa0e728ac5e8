# An older node never votes with a signer that lost its record

- **Bug:** 6700
- **State:** fixed
- **Found by:** a model that tested upgrades and signers
- **Tests:** `TestAPeerOfAnEarlierReleaseIsRefusedWithTheReleaseToInstall`

**How it showed.** A node of 1.0.0 had an upgraded signer, whose record was lost or restored. The signer refused its floor twice a second, and two such validators of four halted the chain. `barge recover` called the record intact, and pointed to giving up blocks.

**Cause.** Since [the fix of 2112](a-node-sets-its-signers-floor-to-any-height.md), a floor needs a commit that leads to it. A node of 1.0.0 shows a commit only with a statement, and asks for none until its floor is taken.

**Fix.** The signer defers such a floor, as a later node does by itself. Its record says only that no floor is high enough, so it signs no statement. The number stays in memory, enters the record once a verified commit leads to it, and otherwise ends with the session. So a node that was taken over still leaves no far floor behind.
A refusal that says to upgrade would not do: the older node words the command's answer, and would still point to giving up blocks.

**Cost.** As for a later node: if the session ends first, the floor must be witnessed again, and until it is in the record, lowering it needs no `barge recover` on the signer.

**Since then.** No such node can be part of a network of [version 3's release](../version-3.md), so the signer's deferral and its two tests were deleted. A signer refuses such a floor again.
