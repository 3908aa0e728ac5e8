# A liar passes off a recent receipt while half of the nodes are silent

- **Bug:** 7111
- **State:** fixed
- **Found by:** a model that fixed [bug 7420](a-receipt-was-slow-with-one-of-two-nodes-dead.md)
- **Tests:** `TestALiarThatWithholdsBlocksPassesOffNoRecentReceiptWhileTheOtherNodeIsSilent`

**How it showed.** The same bytes are saved twice within the retry window. Of a client's two nodes, one is silent for 1.5 s. The other replays the first receipt, and withholds the second's block, or the client does not get that far in time. The client returns the first. It is genuine, but not the newest.

**Cause.** Without a majority, only the blocks since a copy can prove that it is the last. The client gave that a second, since a request for each block took too long.

**Fix.** The client waits for that proof or for a majority, however long it takes. It gets the blocks as one stream.

**Cost.** With one of two nodes dead and the other 50 ms away, the receipt of a blob of 50 minutes takes 2.5 s, and 6.6 s on a chain of ten blocks a second (one run each, on a busy machine). With a request for each block it took 9 s, or failed.
Large blocks or a slow link make it longer, and it can then time out. No bound on that is safe: a liar can send the blocks as slowly as such a link does. Three nodes avoid the wait.
