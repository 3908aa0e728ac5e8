# A stalled node did not say who was down

- **Bug:** 570
- **State:** fixed
- **Found by:** a trial as an operator
- **Tests:** `TestAStalledNodeNamesWhoIsDown`, `TestItIsHonestAboutFailures`

**How it showed.** With four of ten validators killed, a survivor's status gave a count, its metrics no names, and its explorer said that all had been heard as of the last block. The explorer's chart also turned grey while its legend kept its colours.

**Cause.** Liveness was read only from committed headers, which stop in a stall.

**Fix.** A node keeps a [roster](../who-is-down.md) from its sessions and from validators' reports. The chart keeps its colours.

**Cost.** Up to 20 bytes in a heartbeat among 120 validators, and 48 ns for each message received.

**Checked.** A model-written second reading found that one validator that reports nobody absent is believed by its followers, since they go by the shortest report. That misleads only a person.
