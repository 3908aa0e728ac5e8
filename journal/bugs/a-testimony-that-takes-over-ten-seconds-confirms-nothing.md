# A testimony that takes over 10 s confirms nothing

- **Bug:** 438
- **State:** open
- **Found by:** a tester who attacked the fixes of bugs 416 to 419, with real processes
- **Tests:** `TestAPostEndsThoughAReadIndexRequestTakesOverTenSeconds`

**How it showed.** With 4.5 and 5.2 s of delay each way on its links, a client's only node gave testimonies in 11 and 13 s. `barge post` exited with 5 after 30 s, though the blob was saved. Before the fix of [bug 417](an-old-testimony-served-a-long-post.md) it took 26 and 12 s. At those delays the node is not live. With 3.5 s a post still succeeds.

**Cause.** That fix counts a testimony's 10 s from when its nonce was drawn until the receipt is believed. So [bug 372](a-slow-inquiry-leaves-a-saved-post-pending.md) is back for slower ones.

**Fix.** None was tried. A client cannot tell a slow testimony from one that was held back, so it may accept only an age in which no operator can stop the chain, give blocks up and restart it. The runbook has the operator wait 15 s. A higher bound needs a longer wait in every such outage, and only moves the limit. Bug 417 was a wrong answer, so its fix stays.

**Cost.** None yet.
