# A testimony that takes over 10 s confirms nothing

- **Bug:** 438
- **State:** open
- **Found by:** a tester who attacked the fixes of bugs 416 to 419, with real processes
- **Tests:** `TestAPostEndsThoughAReadIndexRequestTakesOverTenSeconds`

**How it showed.** With 4.5 and 5.2 s of delay each way on its links, a client's only node gave testimonies in 11 and 13 s. `barge post` exited with 5 after 30 s, though the blob was saved. Before the fix of [bug 417](an-old-testimony-served-a-long-post.md) it took 26 and 12 s. At those delays the node is not live. With 3.5 s a post still succeeds.

**Cause.** That fix counts a testimony's 10 s from when its nonce was drawn until the receipt is believed. So [bug 372](a-slow-inquiry-leaves-a-saved-post-pending.md) is back for slower ones.

**No fix is possible.** Take a testimony that arrives some time D after its nonce was drawn. In one run the links are slow. In the other the validators sign at once, the operator gives the block up, the chain goes on in a new era, and the client's only node holds everything back until D.
The client gets the same bytes at the same times, since heads have no date and no clock is trusted. More testimonies do not help, since each can be held back for as long. So it may accept only a D in which no new era can have a block.
Validators wait 15 s after an order, and 5 s of that is slack. A longer wait moves the limit, and lengthens every such outage. Bug 417 was a wrong answer, so its fix stays. Nothing else was tried.

**Cost.** None.
