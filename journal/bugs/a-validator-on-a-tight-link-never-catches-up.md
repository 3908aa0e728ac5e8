# A validator on a tight link never catches up

- **Bug:** 455
- **State:** open
- **Found by:** a tester of the core, on separate processes
- **Tests:** `TestAValidatorOnATightLinkIsLiveAgainAfterAPause`
- **Known issue:** A validator whose link carries less than about three times the chain's rate, which is below the runbook's advice, can keep up, but after a restart or a pause of 20 s it may fall further behind for as long as the load lasts. Its peers keep sending it shards that it cannot use. No answer is false. Give it a faster link.

**How it showed.** Four validators carried full blocks, 6.3 Mbit/s. One had a link of 16 Mbit/s, and stayed live on it. After it was killed for 20 s it was 21 blocks behind, and 41 after 150 s. S7 promises that it catches up. A follower on that link was live in 20 s, and the validator in 40 s at 20 Mbit/s and in 10 s at 25.

**Cause.** The `Spreader` sends and relays every shard to every validator, whatever that one's height, and one that is far behind drops them. They take 1.5 to 2 times the chain's rate, and leave sync less than the chain adds. A follower does without its upstream in that case (bug 39).

**A fix was undone.** In `27adbeb` a validator that was far behind sent the others heartbeats, and they sent it no shards meanwhile. On separate processes it was then live within 30 s at 13 to 16 Mbit/s.
But the long tests of a region's return failed, on links as fast as the runbook asks for. Over lossy links its validators took 20 s to vote, where 9 are allowed, and each block crossed the ocean 8.3 times, where 4 are.
The likely cause is that sync also reads those heartbeats, when it chooses whom to ask.

**So was a second,** the commit "Send no shards to a validator that is far behind". It had a message of its own, which sync does not read, so that cause was not the whole of it: a region's validators took 6.4 s to vote, where they take 5.4 and 6 are allowed, and each block crossed the ocean 1.8 times, not 1.06.
A returning region seems to use the shards. Nor was it enough on the tight link, where the validator had 99 of 103 blocks after a minute. A trace shows why: replies of two blocks queue on the link for over 2 s, so many are asked for twice.
Next, decline shards only once sync has crawled for a trial, and count a request's time from the reply before it.

**Cost.** None, since nothing was kept.
