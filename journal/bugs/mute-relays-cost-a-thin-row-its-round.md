# Mute relays cost a thinly dealt row its round

- **Bug:** 840
- **State:** fixed
- **Found by:** the adversary's saved attacks, played on a wide chain
- **Tests:** `TestMuteRelaysSpoilNoRoundOfAWideChain`

**How it showed.** Among 13 validators, four of them mute, three honest ones prevoted nil for the first block that had a full row.

**Cause.** The proposer kept the spare shards. A validator that was short waited for 250 ms, told the proposer, and got them three crossings later, which was after its deadline.

**Fix.** The proposer deals to every relay, and a short validator asks the spare ones itself, after 125 ms. See [borrowing.md](../borrowing.md).
