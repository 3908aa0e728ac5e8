# A post with the wrong genesis reported a failure, and was committed

- **Bug:** 80
- **State:** fixed
- **Found by:** a tester of the rollups' routes
- **Tests:** `TestAPostForAnotherChainIsRefusedBeforeItIsTaken`

**How it showed.** `barge post` said that every node follows another chain and exited with 1, and the data was on that chain for anybody to read.

**Cause.** The command compared the genesis beside the post, and nothing in a post named its chain.

**Fix.** The client sends the header `Barge-Genesis` with every post, and a node of another chain answers 400 before it reads the body.

**Cost.** One more header in the API, which other clients need not send.
