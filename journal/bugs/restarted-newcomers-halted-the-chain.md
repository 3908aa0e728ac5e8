# Newcomers that had only restarted halted the chain

- **Bug:** 2003
- **State:** fixed
- **Found by:** a model that tested charters
- **Tests:** `TestNewcomersThatRestartAcrossTheBoundaryGoOnWithAQuorum`, `TestEnrolledNewcomersThatArePutBackAreNotProved`

**How it showed.** A charter handed the chain to four newcomers, which were killed while it was pending. Three returned after the boundary, and waited for the fourth as if they had been rebooted.

**Cause.** A follower has no record and no mark. Only its process knew that the charter had not begun.

**Fix.** Before a newcomer shows its readiness, it has a quorum testify where the chain ends. It writes that height as its floor, and proves the record, also at a signer. It does so again if it is rebooted while the charter is pending.
The floor covers what its key may have signed under earlier charters, and the write keeps any earlier backup from matching the mark. To do this only once the charter is pending would leave out a newcomer that is killed at the announcement.

**Cost.** A charter with newcomers is announced about one block later.
