# A confirmed Celestia height was not in the archive

- **Bug:** 10409
- **State:** fixed
- **Found by:** a model that tested the proxy
- **Tests:** `TestAConfirmedPeriodIsServedAfterAKillWithEveryNodeDead`

**How it showed.** A proxy and its nodes were killed just after a Submit under `/every/2s` had been answered. The restarted proxy refused that height, for 3 or 4 of 5 Submits.

**Cause.** Only the Submit's own block was saved before the answer. A read needs the rest of its period, and the next block.

**Fix.** The Submit waits for the archive to hold those too, within its 30 s, unless the store has failed.

**Cost.** One more save before such a Submit's answer.
