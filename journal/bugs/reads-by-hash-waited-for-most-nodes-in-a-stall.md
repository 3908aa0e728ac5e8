# Reads by hash waited for most nodes in a stall

- **Bug:** 7623
- **State:** fixed
- **Found by:** a model that tested the proxy, with real processes
- **Tests:** `TestInAStallOneNodeIsEnoughForAPayload`, `TestInAStallOneNodeIsEnoughForAPointerAndTheArchive`

**How it showed.** The chain stood still, and two of a client's three nodes were down. The third served a payload and a pointer. But `barge get` timed out, and a proxy answered 503 and archived nothing.

**Cause.** Those reads need no testimony, and so took the path of a stale read by height. That waits until most nodes have shown their last block.

**Fix.** They give the other nodes their time as before, and then go on. Their bytes are right on any branch, and a miss is never final. With stale reads allowed, a payload's place is still given only on the word of most nodes.

**Cost.** None.
