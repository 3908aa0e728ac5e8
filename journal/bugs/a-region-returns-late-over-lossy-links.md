# A region returns late over lossy links

- **Bug:** 681
- **State:** open
- **Found by:** CI, after blocks came to be dealt, stored and synced by rows
- **Tests:** `TestARegionReturnsOverLossyLinks`
- **Known issue:** A region that returns over links with 1% loss, 90 blocks behind, has all its validators voting after 9.1 s in the simulator, where its test allows 9. No answer is false.

**How it showed.** The test passed before those changes, and [once took 7.9 s](../return.md). We have not found which of them moved it.

**What is known.** With `-return-timeline`, the whole region waits from about 5 s to 7 s for one block that is stuck on a lossy link. One validator then has it, and is at the tip. The last of its neighbours gets that block two seconds later, although it is a few milliseconds away.
That second wait is the one to explain. A guess is that everybody asks the only holder at once, and its uplink serves them all side by side.

The limit stays. Beyond 10 s, or beyond any other of its limits, the test fails as before.
