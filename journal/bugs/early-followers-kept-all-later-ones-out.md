# With few validators, the early followers kept all later ones out

- **Bug:** 218
- **State:** fixed
- **Found by:** a tester of the core
- **Tests:** `TestAFullNodeNamesAFollowerThatAdmitsTheCaller`, `TestEarlyFollowersKeepNoLaterOneOut`, `TestStandInsThatFailAreReplaced`, `TestAFollowerReturnsToContactsThatHaveRoomAgain`, `TestALiarsNamesTakeNoPlaceButItsOwn`

**How it showed.** With four validators and 170 followers, 40 stayed at height 0 with no peer. A follower that was stopped for 5 s found its places taken, and stayed out too.

**Cause.** Each follower keeps three standbys, and a node admits 96 followers, so 128 took every place for good. A follower learns of the trees, which had room, only through such a session.

**What failed.** A full node gave one place each half second to a caller: of the followers that had had theirs for 30 s, that of the one that had been sent the least. All 170 then got in within 214 s.
But that made a worse bug, number 244, which a tester who attacked the fix found. Followers that had been well lost their standbys and their upstream, since anybody can be sent more by asking for sync. Amid 130 ticket holders they answered posts with 503 or 504 in 3 runs of 3, on a healthy chain. With no liar, posts took up to 23 s.

A second attempt spared a node's children, and otherwise took the oldest session. No upstream was lost then. But a follower deep in a tree still lost standbys: one of 4 runs amid the ticket holders had a 504, and in both runs with no liar some posts took over 5 s, up to 29 s. Why those did not get through the upstream in time was not found.
So the fix was undone, which ended bug 244.

**Fix.** Nobody gives way. A full node names one of its followers in its refusal, and the caller takes that one as a standby in the full contact's place: its *stand-in*.
A contact has one stand-in at a time, so a liar's names hold one place, as the liar itself could. The old test asked for a session with the full node. It now asks for one with the follower that is named, and others ask that all followers are fed and can post.

**Cost.** A refusal can carry a contact, in protocol `/barge/4`. A late follower's posts go one hop further, and it calls each full contact every 30 s. Stand-ins are followers, so if liars hold most of a validator's 96 places, most of its names are liars', and the caller has to try many.
The followers of the validators have places for about 1,000 more for each validator, and no further ones are named.
