# Repeated questions for votes got the same answer each time

- **Bug:** 1062
- **State:** open
- **Found by:** the simulator's bound on work, on seeds 5000231 and 5002748
- **Tests:** `TestRepeatedQuestionsStayWithinTheBoundOnWork`
- **Known issue:** A validator that repeats a question for votes gets the same answer each time, which can waste some hundred KB after a stall.

**How it showed.** A validator among 12 received 400 KB of votes in five rounds, nearly all of them repeats. Another received one commit over a hundred times.

**Cause.** Only a seal was held back once it had been sent. Questions that had piled up behind a stall each got the same votes, and a coming proposer asks ten times a second.

**A fix,** `85ac1121`, repeats no answer to a session before a pause, which doubles. With it 10,000 fresh seeds showed no such run. It is not in, because it changes the course of `TestSaturatedLinksCarryFewCopies`, which then shows [bug 1063](posts-crowd-out-shards-on-slow-links.md).
