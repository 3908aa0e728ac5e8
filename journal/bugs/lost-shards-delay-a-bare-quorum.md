# Lost shards delay a bare quorum

- **Bug:** 680
- **State:** partly fixed
- **Found by:** a simulation of five regions
- **Tests:** `TestLostPacketsCostABareQuorumLittle`

**How it showed.** Among 60 simulated validators, 19 of them dead, the mean wait was 0.86 s without loss and 1.49 s with it.

**Cause.** Every vote is needed, so everybody waits for the unluckiest link at each step.

**Fix.** While the quorum is bare, neighbours pass on the seal, lend rows, and are asked for missing votes at once. [lost-packets.md](../lost-packets.md) has each step's gain. The mean is now 1.24 s. Validators also no longer take loss for overload, which used to turn that help off.

**What is left.** The test asks that a post be saved within 0.7 s of its seal. Sixty validators do that, and its thirty take 0.76 s, since their shards are twice as large and so more often hit. The limit was taken from the larger network, and stays.
