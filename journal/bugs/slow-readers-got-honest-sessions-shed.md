# Followers that read slowly got honest sessions closed

- **Bug:** 23
- **State:** fixed
- **Found by:** an independent review of the peer network
- **Tests:** `TestSlowReadersGiveWayToAPeerThatHoldsMoreForAMoment`, `TestANewSessionDoesNotClearAKeysUsage`, `TestNoValidatorGivesWayForBytesThatFollowersHold`

**How it showed.** 42 followers each asked every validator for one full block, and read it at 8 KB/s. No node that was a few full blocks behind could catch up, and a chain that had a quorum stood still.

**Cause.** When the outboxes passed their common bound, the session with the most bytes was closed. The liars kept just under the bound together, and an honest sync reply has two blocks, so the honest session was closed before a byte had left.

**Fix.** The session that gives way is that of the key with the most usage: bytes held, multiplied by how long, as for the memory of large frames. A new session does not clear it. Followers give way while they hold over half of the bound, and validators otherwise.

**Cost.** One reading of the clock and two logarithms for each frame and receiver; not measured. An honest peer on a link so slow that it holds as much as the attackers do takes its turn at being closed.
