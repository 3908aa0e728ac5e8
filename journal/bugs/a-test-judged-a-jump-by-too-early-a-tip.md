# A test judged a jump by too early a tip

- **Bug:** 4021
- **State:** fixed
- **Found by:** one failure of the tests, on overloaded cores
- **Tests:** `TestTheWholeNetworkIsKilledWhileItSyncsAndPrunes`

**How it showed.** At the test's end, a follower had given up a block that was inside the window by its own tip.

**Cause,** from the log and the code; it was not repeated. The follower was checking headers until the run's last seconds. It then skipped the blocks that the chain's latest header proved expired. The test killed it as soon as it had the last receipt's block, which was below that header.

**Fix.** The test was wrong. It now also waits until every node has the height that the chain had after their jumps. Its check is unchanged.

**Cost.** None.
