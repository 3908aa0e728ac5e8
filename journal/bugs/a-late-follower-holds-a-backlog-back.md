# A follower whose blocks come late holds a backlog back

- **Bug:** 198
- **State:** open
- **Found by:** a tester who attacked the fixes of the way of a post, with a backlog at twelve followers
- **Tests:** `TestNoPostOfABacklogAtManyFollowersIsPassedOver`
- **Known issue:** After an outage, a few posts within their share can be passed over by four honest blocks, where three are promised, if they wait at a follower that relays for others and gets its blocks late. They are saved a second or two late.

**How it showed.** In the simulator, with 4 validators and 12 followers on limited links, on 3 of 32 runs. Two to four posts of some 300 were passed over four times, and none more often.

**Cause.** One run was traced. A follower hands over only its foremost four blocks' worth, and the next when it sees those committed. This one also held other followers' posts, and was some blocks behind the chain while the backlog drained, so it kept a post for 10 s.

**Fix.** None yet, and none has been tried. To hand over more at once would take more of the links that are already [full then](a-backlog-can-outlast-twenty-seconds.md).

**Cost.** None.
