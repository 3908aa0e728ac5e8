# A mute node cost a client or a proxy over 3 s

- **Bug:** 8150
- **State:** fixed
- **Found by:** a model that tested gray failures over real TCP
- **Tests:** `TestAMuteNodeCostsAPostUnderThreeSecondsWheneverItBegins`, `TestAPostDoesNotWaitForTheArchivesStreamAtANodeThatTheProxyHasLeft`

**How it showed.** A client's first node was a validator whose packets no longer reached the others. It still heard them, kept up, and gave a healthy status.
Posts waited up to 3.8 s through the Go client and 4.7 s through a proxy, against a usual 0.5 s. That breaks C3 and X2.

**Causes.**

1. The client asked a second node only after 3 s and two blocks with room. The post then begins anew, so all of that wait is lost, and it alone is the whole of what is promised.
2. A proxy answers once its archive has the block, and gives the archive's stream a second to bring it. That stream stayed at the failed node until it had been silent for 4 s.

**Fix.**

1. If the node has saved none of the client's posts in the last block interval, one block with room and 2 s are enough. The chain must still have kept its pace.
2. A stream leaves its node once the client has turned to another, and has had the stream's next block from elsewhere for 0.1 s.

In the proxy's test, on a fake clock, a put that would take 0.5 s took 3.5 s with neither fix or only the first.

In two runs over real TCP, with twelve nodes on three cores, the longest waits were then 2.0 and 2.6 s through the proxy, and 2.0 and 2.7 s through the Go client.

**Options that were turned down.**

- 2 s for every post. A node that is saving a client's other posts has a backlog, and more copies would lengthen it.
- A shorter wait for the stream in the proxy. Each post would then save its own block whenever the store takes longer than that, and `Follow` would still stay at the failed node.

**Cost.** A lone post that takes between 2 and 3 s at a healthy node, while blocks have room and come on time, is now sent twice. The chain still saves it once. Each stream wakes ten times a second.

**What stays.** While the chain is off its pace, as when the mute node's own round is lost, a long wait is no evidence. The client then stays until the pace is back, or for 8 s.
