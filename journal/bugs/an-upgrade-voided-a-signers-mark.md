# An upgrade voided the mark of a signer on its node's machine

- **Bug:** 4503
- **State:** fixed
- **Found by:** a model that tested the fixes of the restore forks
- **Tests:** `TestANodeLeavesAnEarlierSignersMarkToThatSigner`, `TestANodeVoidsItsMarkBeforeItsSignerCanSign`

**How it showed.** A node and a signer of 1.0.0 shared a folder of marks, and were upgraded with no reboot. The start was not proved, so a lone validator waited for `barge resume`.

**Cause.** The earlier signer's mark has the node's name. The signer takes it over when its node first asks for the record, and the node had voided it before it dialed.

**Fix.** The node voids its marks once the signer has handed it the record, which is still before anything is signed. So either may start first. Taking the mark over at the signer's start would have needed the signer to start first.

**Cost.** None.
