# A follower dropped another's post in silence

- **Bug:** 176
- **State:** fixed
- **Found by:** the simulator's tests, run on other seeds
- **Tests:** `TestAFollowerThatGivesUpAnothersPostRefusesItInTurn`

**How it showed.** On seed 5 of `TestTheBacklogOfAnOutageIsSoonGone` one of the oldest posts waited 82 s after an outage of 60, where 70 are promised.

**Cause.** Its entry node had only followers for standbys. One of them took the post, was refused by all of its own standbys, and dropped it. The entry node was not told, and relied on it until their session happened to end.

**Fix.** A follower that gives up a post refuses it in turn to those that handed it over. The entry node then hands it over again after the next block, or tells its client. On that seed the post is now committed 7 s after the validators return, but [its receipt is late](a-backlog-can-outlast-twenty-seconds.md).

**Cost.** A `Refusal` may now come some time after its post. A pool keeps the keys of each post's senders.
