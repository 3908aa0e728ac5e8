# A validator on a tight link never catches up

- **Bug:** 455
- **State:** open
- **Found by:** a tester of the core, on separate processes
- **Tests:** `TestAValidatorOnATightLinkIsLiveAgainAfterAPause`
- **Known issue:** A validator whose link carries less than about three times the chain's rate, which is below the runbook's advice, can keep up, but after a restart or a pause of 20 s it may fall further behind for as long as the load lasts. Its peers keep sending it shards that it cannot use. No answer is false. Give it a faster link.

**How it showed.** Four validators carried full blocks, 6.3 Mbit/s. One had a link of 16 Mbit/s, and stayed live on it. After it was killed for 20 s it was 21 blocks behind, and 41 after 150 s. S7 promises that it catches up. A follower on that link was live in 20 s, and the validator in 40 s at 20 Mbit/s and in 10 s at 25.

**Cause.** The `Spreader` sends and relays every shard to every validator, whatever that one's height, and one that is far behind drops them. They take 1.5 to 2 times the chain's rate, and leave sync less than the chain adds. A follower does without its upstream in that case (bug 39).

**Fix.** None yet. Peers could leave out the shards of a validator whose heartbeat is far behind.

**Cost.** None yet.
