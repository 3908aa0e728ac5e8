# A silent validator holds a recovery up

- **Bug:** 1000
- **State:** open
- **Found by:** a comparison of the promises with their frozen list
- **Tests:** `TestOneSilentLiarHoldsNoRecoveryUp`

**How it shows.** F6 says that `barge recover` lets a validator sign again, and that no liar can make a recovery halt the chain. With one of seven validators silent, the recovery waits without end. The chain that needs it stays stalled until the operator runs the command again with `--lost`.

**Cause.** A recovery waits for every validator that is not named as lost. At `b930fe78` it waited 2 s beyond a quorum, and [could then sign twice](../recovery.md#why-a-silent-validator-must-be-named).

**No fix is known** that keeps B4, since a silent liar looks like a slow honest validator. The row had been reworded to fit the code, and has its words back.
