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

**So was a second,** the commit "Send no shards to a validator that is far behind". It had a message of its own, which sync does not read, so that cause was not the whole of it: a region's validators took 6.4 s to vote, where they take 5.4 and 6 are allowed, and each block crossed the ocean 1.8 times, not 1.06.
A returning region seems to use the shards. Nor was it enough on the tight link, where the validator had 99 of 103 blocks after a minute. A trace shows why: replies of two blocks queue on the link for over 2 s, so many are asked for twice.

**Fix.** Three changes, in this order. The test allows until second 103 of its run.

| Change | The validator then |
|---|---|
| It declines shards (`NoShards`, in a heartbeat) only once it has crawled for 10 s, which a returning region does not | had 92 of 103 blocks |
| While live traffic for old heights is still arriving, a request has 8 s and keeps its room. Replies had waited behind 16 s of queued shards, and 23 requests had been made meanwhile; now 8 | reached the tip at 95 s, but fell back: shards and sync brought each block twice |
| Near the tip it leaves blocks to a stream that is late on a tight link, as a follower already did | kept up from 97 s on |

**Cost.** While a validator declines, its own shards are not relayed, as they already were not while it was far behind. A liar that feeds old blobs to a validator which is behind can stretch its timeouts from 2 to 8 s.
