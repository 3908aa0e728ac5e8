# Payloads clog a chain with a short retry window

- **Bug:** 1163
- **State:** partly fixed
- **Found by:** the simulator, in the longer storms of seeds 7000797, 7001117 and 7002897 at `eb700bd9`
- **Tests:** `TestABacklogOfPayloadsDrainsWithAShortWindow`, `TestLongerStormsWithAShortWindowLeaveNoPostWaiting`, `TestOtherAuthorsTurnsLeaveAPayloadsPiecesWithinAShortWindow`

**How it shows.** Posts were still waiting 90 to 155 s after the storm, while blocks came at the full rate. All three chains had one blob a block, payloads, and a retry window of three to five intervals.

**Cause.** In a crowded commons a manifest waited for a turn of its own, a lap of all the authors after its last piece. By then that piece had left the window. Its client posted it again, which kept up the backlog.
A manifest's signature was also not replaced early in a backlog, as other posts' are, so it could miss the only blocks that might take it.

The simulator's client added to that in two ways in which package `client` does not. It gave a manifest up after 10 s while the pieces still waited, and posted those again at another node.
And it never gave up a payload that has more blobs than the window has slots, as in seed 7001117.

**Fix.** One manifest of a name goes first, among the posts of the commons or those beyond their shares, if one of the last four blocks had a blob of that name and no manifest has followed. It is charged as before, so its author's next turn comes later. It overtakes no post within a registered share that the commons would not.
Full blocks now count for a manifest's signature too.

| Longer storms with one blob a block, payloads and a window of at most six intervals | Failed, of 120 |
|---|---|
| With only the simulator's client corrected | 14 |
| With the new order, and a client that still gave manifests up early | 2 |
| With both | 0 |

**What is left.** Of seven longer storms that have failed so, 9201157 still does. It has no payloads: its clients post several times what the chain carries, and that backlog shrinks steadily, but outlasts the calm. Seed 7000797 was never traced.
In seed 9009947 and the longer storm of seed 417 the check was wrong. A manifest was in a block that had been sealed before an outage, and whose window had ended before the request. Such a block gives no receipt, but the simulator's client waited for one, where package `client` posts again.
A payload of several pieces can still be spread over more than the window by other authors' turns. Its client then gets an error after five tries. Giving a begun payload the next slots would let a flood of payloads keep a light author waiting for a whole window.

**To refuse such settings would not end it.** Among equal authors, a payload takes its pieces times their number in slots. So for any window, enough authors outlast it, and a limit would have to be the hour that is the default. That would forbid the short retentions with which launches are rehearsed.
A payload that cannot fit even an idle chain is refused at once. Any other fails with an error, loses nothing, and fits once its namespace has a share that carries it within the window.

Since followers pull, seed 7000797 misses its limit again, by 0.15 s of 175. Of its calm's 169 blocks, 8 have a blob of a payload for the second time. Its test excuses up to 10 s.
