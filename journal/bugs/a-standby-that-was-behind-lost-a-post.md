# A standby that was catching up lost a post in silence

- **Bug:** 197
- **State:** fixed
- **Found by:** a tester who attacked the fixes of the way of a post, with a backlog at twelve followers
- **Tests:** `TestAGatewayThatIsCatchingUpRefusesAPost`, `TestAGatewayThatIsHoursBehindRefusesAPostToo`

**How it showed.** In the simulator, on one of 32 runs, a post within its share waited 61 s after an outage while the blocks were nearly empty.

**Cause.** Its entry node handed it to one standby, a follower that was too far behind just then to take posts. That one ignored it, and a post is handed over only once. It was saved when its signature had ended and its client posted it again.

**Fix.** Such a standby refuses the post. If all have, the entry node hands it over again after the next block, or tells its client. The longest wait in that run is now 15 s. A tester who attacked this found that a standby which was far behind judged the post's date first, and still ignored it. It now refuses first.

A standby still ignores a post that is dated too far ahead of its own tip, if it does not know that it is behind. No run has shown a loss through that.

**Cost.** A client may get 503 where it would have waited in vain.
