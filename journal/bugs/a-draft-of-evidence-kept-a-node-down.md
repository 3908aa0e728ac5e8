# A draft of evidence kept a node down, and it named another file

- **Bug:** 456
- **State:** fixed
- **Found by:** a tester of the operator's tools
- **Tests:** `TestADraftOfEvidenceKeepsANodeDownAndIsNamedWithItsRemedy`

**How it showed.** A follower's disk was full when it saw a fork. The operator made room and followed the runbook, but the node exited with 7 at every start, and named a file that did not exist.

**Cause.** The failed write left `fork-31.json.new`. The node took the height from that name, and then looked for `fork-31.json`. No order settles evidence that cannot be read, and nothing said what would.

**Fix.** The node reads the file that it has found, so an order settles a whole draft. If it cannot read one, it names it, and says to move it away once it has the order. The runbook has that step.

**Cost.** A step for the operator, after a second fault. The node cannot skip it: what it could not write may have been a fork from after the order.
