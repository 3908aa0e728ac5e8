# After an outage followers left their near gateways

- **Bug:** 12980
- **State:** fixed
- **Found by:** a model that traced the recovery from an outage in the simulator
- **Tests:** `TestAfterAnOutagePostsGoToNearGatewaysAgain`, `TestOnlyDisfavourFromAStallIsPardoned`, `TestGatewaysThatFallSilentTogetherArePardonedOnlyIfNobodyElseAnswers`

**How it showed.** For 15 s after a heal, the large rollup's follower handed every piece to one gateway in another region, and blocks were half empty. Among 15 validators every follower had only far gateways by then. Among 40, the one that we followed replaced all three from 5 s before the heal to 5 s after it, and each new one was sent the backlog again.

**Cause.** A follower that gets no block disfavours a gateway every 5 s, for 30 s, since it cannot tell an outage from liars. Nothing took that back. One that had been cut off itself did the same to the three whose sessions had ended.

**Fix.** The disfavour is lifted once it is shown to be groundless. Either a recent block is dated long after its parent, or no contact at all has answered for 6 s. Gateways can feign neither.

**Gain.** [The journal](../after-an-outage.md#followers-left-their-gateways) has the figures.

**Cost.** A gateway that misbehaves only during an outage of the whole chain is not held to account for that.
