# A follower that had been in a ring took no post

- **Bug:** 291
- **State:** fixed
- **Found by:** a review of the fix of [bug 268](a-follower-ten-hops-away-takes-no-post.md)
- **Tests:** `TestAFollowerThatWasInARingTakesPostsAgain`

**How it showed.** In a scripted test a follower had no session with a validator, and one heartbeat of its upstream named it in its hearsay. The upstream then had a validator's word again, but the follower went on saying 503.

**Cause.** Since the fix of [bug 239](followers-vouched-for-each-other.md) it forgets such an upstream as a source, until it joins one. But it kept that upstream, and so joined none.

**Fix.** It also leaves that upstream, and asks others first.

**Cost.** One search, and perhaps a block that is fetched.
