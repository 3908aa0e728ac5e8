# With few validators, the early followers kept all later ones out

- **Bug:** 218
- **State:** open
- **Found by:** a tester of the core
- **Tests:** `TestEarlyFollowersKeepNoLaterOneOut`
- **Known issue:** Beyond 32 followers for each validator, one that is new or has restarted may never get in if its contacts are all validators. List a follower among its contacts.

**How it showed.** With four validators and 170 followers, 40 stayed at height 0 with no peer. A follower that was stopped for 5 s found its places taken, and stayed out too.

**Cause.** Each follower keeps three standbys, and a node admits 96 followers, so 128 took every place for good. A follower learns of the trees, which had room, only through such a session.

**What failed.** A full node gave one place each half second to a caller: of the followers that had had theirs for 30 s, that of the one that had been sent the least. All 170 then got in within 214 s.
But that made a worse bug, number 244, which a tester who attacked the fix found. Followers that had been well lost their standbys and their upstream, since anybody can be sent more by asking for sync. Amid 130 ticket holders they answered posts with 503 or 504 in 3 runs of 3, on a healthy chain. With no liar, posts took up to 23 s.

A second attempt spared a node's children, and otherwise took the oldest session. No upstream was lost then. But a follower deep in a tree still lost standbys: one of 4 runs amid the ticket holders had a 504, and in both runs with no liar some posts took over 5 s, up to 29 s. Why those did not get through the upstream in time was not found.
So the fix was undone, which ended bug 244.

**Left to try.** A full node could name some followers in its refusal, so that nobody need give way. That changes the greeting.
