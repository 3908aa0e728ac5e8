# Mute relays cost a thinly dealt row its round

- **Bug:** 840
- **State:** open
- **Found by:** the adversary's saved attacks, played on a wide chain
- **Tests:** `TestMuteRelaysSpoilNoRoundOfAWideChain`
- **Known issue:** With blocks over 1 MiB, relays that fall mute can cost an honest proposer its round, once for each time that proposers go back to sparing relays. No answer is false.

**How it showed.** Among 13 validators, four of them mute, three honest ones prevoted nil for the first block that had a full row.

**Cause.** The proposer kept the spare shards. A validator that was short waited for 250 ms, told the proposer, and got them three crossings later, which was after its deadline.
