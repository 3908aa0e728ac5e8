# A validator that knew of lost blocks let the rebooted ones replace them

- **Bug:** 2104
- **State:** fixed
- **Found by:** a model that tested the signing record
- **Tests:** `TestRebootedValidatorsWaitForTheBlocksThatAnotherKnowsOf`, `TestALiarThatClaimsLaterBlocksGainsNothing`

**How it showed.** Four homes went back by 60 blocks, and three machines were rebooted. Those three built a second chain, and the fourth followed it.

**Cause.** A mark held back only its own validator, whose answer still counted towards everybody's having answered.

**Fix.** A validator whose mark, record or charters show more than it can prove says so in its answer, which then does not count. A proved third still ends the wait, and so does `barge resume`.
It says so with a number in the field `sweep` that no question has. A new field would have needed a new version, and earlier releases would have ignored it. This way they do not count the answer either.

**Cost.** After a reboot of nearly all, a liar can call for `barge resume` by this claim, as it always could by silence.
