# A mute node costs a post 8 s after a lost round

- **Bug:** 13209
- **State:** open
- **Found by:** a model that read what [8150](a-mute-node-cost-over-three-seconds.md) has left
- **Tests:** `TestAMuteNodeCostsAPostUnderThreeSecondsAfterALostRound`

**How it shows.** A client's first node hears the chain, but its own packets reach nobody. The chain then loses 3 s, as it can in that node's turn. The post takes 8 to 9 s, and one through a healthy node 3 s. The promise allows a failed node to cost under 3 s.

**Cause.** The client takes blocks with room for evidence against its node only while the chain has kept its pace since the post began. Otherwise it waits 8 s for any of its posts to be saved.

**Considered, and not built.** To count anew once the pace is back would leave after two more blocks, which by calculation is still 3 s with the new post. And an overloaded chain, whose blocks come at uneven times, would then get a copy of every waiting post again and again.

**What a fix needs.** The node would have to say that nobody hears it, which it can tell from the headers that do not list it as heard.
