# Repeated questions for votes got the same answer each time

- **Bug:** 1062
- **State:** fixed
- **Found by:** the simulator's bound on work, on seeds 5000231 and 5002748
- **Tests:** `TestQuestionsThatArriveTogetherGetTheSameVotesOrCommitOnce`, `TestRepeatedQuestionsStayWithinTheBoundOnWork`

**How it showed.** A validator among 12 received 400 KB of votes in five rounds, nearly all of them repeats. Another received one commit over a hundred times.

**Cause.** Only a seal was held back once it had been sent. Questions that had piled up behind a stall each got the same votes, and a coming proposer asks ten times a second.

**Fix.** No answer is repeated to a session before a pause, which doubles. One with any new vote goes at once. Seeds 7001459, 7001756, 7003834 and 7005143 pass with it too.

The fix was first made in `85ac1121`. It had to wait for [bug 1063](posts-crowd-out-shards-on-slow-links.md), which it brought out in `TestSaturatedLinksCarryFewCopies`.
