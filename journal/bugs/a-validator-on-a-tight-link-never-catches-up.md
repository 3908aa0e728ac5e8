# A validator on a tight link never catches up

- **Bug:** 455
- **State:** fixed
- **Found by:** a tester of the core, on separate processes
- **Tests:** `TestAValidatorOnATightLinkIsLiveAgainAfterAPause`

**How it showed.** Four validators carried full blocks, 6.3 Mbit/s. One had a link of 16 Mbit/s, and stayed live on it. After it was killed for 20 s it was 21 blocks behind, and 41 after 150 s. S7 promises that it catches up. A follower on that link was live in 20 s, and the validator in 40 s at 20 Mbit/s and in 10 s at 25.

**Cause.** The `Spreader` sends and relays every shard to every validator, whatever that one's height, and one that is far behind drops them. They take 1.5 to 2 times the chain's rate, and leave sync less than the chain adds. A follower does without its upstream in that case (bug 39).

**A fix was undone.** In `27adbeb` a validator that was far behind sent the others heartbeats, and they sent it no shards meanwhile. On separate processes it was then live within 30 s at 13 to 16 Mbit/s.
But the long tests of a region's return failed, on links as fast as the runbook asks for. Over lossy links its validators took 20 s to vote, where 9 are allowed, and each block crossed the ocean 8.3 times, where 4 are.
The likely cause is that sync also reads those heartbeats, when it chooses whom to ask.

**Fix.** A message of its own, `Syncing`, which sync does not read. A validator sends it to the others when it is more than eight heights behind, and takes it back when it lacks two at most. They deal and relay it no shards meanwhile. It ends with the session, or with a vote above their tip.

**Cost.** Two small messages to each validator for each time that one falls far behind.
