# On a very slow network a saved post stays pending

- **Bug:** 372
- **State:** fixed
- **Found by:** an independent attack on the fix of [bugs 242](a-slow-clock-let-a-liar-pass-off-an-old-registry.md) and 311, with real processes
- **Tests:** `TestAPostEndsThoughAReadIndexRequestTakesLongerThanARead`, `TestATestimonyOutlastsAReadOnSlowLinks`, `TestAReadIndexRequestThatWasLostLongAgoHasNoSourceDoubted`, `TestATestimonyThatIsHeldBackLetsNoExpiredReceiptPass`, `TestATestimonyOutlastsAReadAtTheNodeThatAsksForAnother`

**How it showed.** With four validators, three followers and 2.6 s of delay each way on the followers' links, all nodes were live and `barge post` exited with 5 after 30 s. Before that fix it took 6.3 s. With 2 s of delay it still takes 5.2 s. No answer is wrong.

**Cause.** That fix has a receipt need a testimony. A post may wait 30 s at a node, but the route and the inquirer dropped a nonce after `ReadPatience`, and each retry started anew.

**Fix.** A request for a testimony waits 30 s, as a post does, and so do the inquiries that begin meanwhile. The client waits as for a post. Nothing changes for other requests, or at a node that knows that it is cut off.

- An inquiry that is older than a read's patience has no source doubted, as before.
- A liar can now hold a testimony back for longer. So the client dates its block from 11 s after the request at the latest, and the liar gains no more than before.

At first the node that inquired for a follower still had a read's patience. An `Inquiry` now says how long its sender waits, and that node waits as long, less a second and 29 s at most. [Bug 373](a-validator-without-sessions-with-a-quorum-cannot-testify.md) uses the same field.
Only the test of the inquirer shows that part. With real processes, a follower behind another whose links all had 2.6 s of delay said that it was cut off, with and without the field.

Since bug 417 this holds only for a testimony that takes up to 10 s. For slower ones see [bug 438](a-testimony-that-takes-over-ten-seconds-confirms-nothing.md).

**Cost.** One more field, in protocol `/barge/5`. A node whose inquiries fail goes on with them for 30 s after such a request, or a peer's question for one, instead of 5, and keeps up to 30 open. A client waits 45 s instead of 11 before it asks a silent node for a testimony again.
After a testimony that took over 11 s, its date can be ahead by the excess, which is within the minute that a receipt is allowed.
