# A validator on a tight link never catches up

- **Bug:** 455
- **State:** fixed
- **Found by:** a tester of the core, on separate processes
- **Tests:** `TestAValidatorOnATightLinkIsLiveAgainAfterAPause`, `TestAValidatorGetsNoShardsWhileItSaysThatItIsFarBehind`

**How it showed.** Four validators carried full blocks, 6.3 Mbit/s. One had a link of 16 Mbit/s, and stayed live on it. After it was killed for 20 s it was 21 blocks behind, and 41 after 150 s. S7 promises that it catches up. A follower on that link was live in 20 s, and the validator in 40 s at 20 Mbit/s and in 10 s at 25.

**Cause.** The `Spreader` sent and relayed every shard to every validator, whatever that one's height, and one that is far behind drops them. They took 1.5 to 2 times the chain's rate, and left sync less than the chain adds. A follower does without its upstream in that case (bug 39).

**Fix.** A validator that has been far behind sends the others heartbeats until it has caught up. They send it no shards from a heartbeat that is over `MaxLag` heights behind until one that lacks a height at most, or until none has come for 1.5 s. On separate processes it is now live within 20 s at 16 and 15 Mbit/s, and within 30 s at 13. The simulated one needs all of the test's 60 s, since its sync twice stands still for several seconds. Why it does was not examined.

**Cost.** A heartbeat a second, and one for each commit once it is near, to every validator. One that has just caught up can miss the shards of up to 1.5 s, and must pull those blobs. If the quorum needed it just then, three blocks took up to 0.7 s longer in the simulator.
