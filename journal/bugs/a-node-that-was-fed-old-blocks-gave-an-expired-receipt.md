# A node that was fed old blocks gave a receipt that had run out

- **Bug:** 243
- **State:** fixed
- **Found by:** an independent review of package `client`
- **Tests:** `TestANodeThatIsFedOldBlocksGivesNoReceiptThatHasRunOut`, `TestANodeWhoseClockIsFarAheadStillGivesReceipts`, `TestAPostThatIsHandedInAgainIsCountedOnce`

**How it showed.** By reading, and in a test of the API with a stand-in for the replica; it was not seen in a network. A follower is far behind and hears only its upstream, which feeds it old blocks at the chain's pace.
A post of bytes that are in those blocks gets their receipt, which may have run out. Package `client` refuses it, but any other client would take its blob for saved.

**Cause.** A steady stream of blocks with old dates makes a node believe that its own clock is ahead (`TestOnlyASteadyStreamOfBlocksShowsThatTheClockIsAhead`), and judge the retry window by the stream. One peer can send such a stream.

**Fix.** A receipt that is from before the retry window by the node's own clock is not given at once. The node makes an inquiry, and hands the post in again when it is current. If it cannot, the answer is 503.

**Cost.** At a node whose clock is over a retry window ahead, each post waits for an inquiry too. The metrics count it once, by how it ended the first time.
