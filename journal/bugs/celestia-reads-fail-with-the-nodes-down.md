# A proxy serves no archived Celestia height with its nodes down

- **Bug:** 2610
- **State:** open
- **Found by:** a model that tested the proxy
- **Tests:** `TestAnArchivedCelestiaHeightIsServedWithEveryNodeDead`

**How it shows.** In a stall, and with all nodes down, `blob.GetAll`, `blob.Get` and `header.GetByHeight` failed for an archived height. Alt-DA's get worked. So an ev-node cannot sync from an archive alone.

**Cause.** Each read first asks for the chain's latest block, which needs live nodes.

**Suggested fix, untried.** Skip that for a height that the archive holds, once the client has obeyed the archive's stored order (bug 2618).
