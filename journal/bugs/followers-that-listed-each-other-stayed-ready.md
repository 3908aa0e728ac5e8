# Followers that could hand their posts only to each other stayed ready

- **Bug:** 380
- **State:** fixed
- **Found by:** a tester who attacked the fix of [bug 297](a-follower-with-nobody-to-post-to-stayed-ready.md)
- **Tests:** `TestFollowersThatReachOnlyEachOtherSendTheirClientsAway`, `TestFollowersThatCanHandTheirPostsOnlyToEachOtherSaySoWithinFourSeconds`, `TestAFollowerHandsItsPostsToThePeerWhoseWordItTakes`, `TestFollowersThatListEachOtherSendNoClientAwayWhileOneHearsAValidator`

**How it showed.** Two followers listed each other, and were cut off from the validators. A third dialed them and brought blocks. They stayed ready, and a post got 504 after 30 s, where 503 within 4 s is promised.

**Cause.** The peers whose word a follower took were not those that it handed its posts to.

- Its commits counted while it heard any standby. Nothing said whether that one had a way on, so each took the other for one.
- It took the word of its upstream, also of one that it had left, and of any validator. But it handed them no posts while a standby answered, even one that only handed them back.

**Fix.** A follower has one *witness*: a validator that is not cut off, else its latest upstream, else a standby. It hands its posts to that peer too, and names it in its hearsay, which already found rings of upstreams.
No other standby makes its commits count, and one whose hearsay names this follower is no witness. So the line of witnesses ends at a validator, or one member finds itself in it and says that it is cut off.
A witness that has gone is believed for 2.5 s, unless a standby or source that is left says that it is cut off, or that its word rests on this follower's.

**Cost.** A follower with no working validator among its standbys may hand each post to one more peer. A follower also leaves an upstream that has made it its witness.
