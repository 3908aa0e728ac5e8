# Posts at lagging followers waited up to 82 s

- **Bug:** 11103
- **State:** fixed
- **Found by:** a model that ran 120 validators and 400 followers on 220 machines
- **Tests:** `TestALaggingFollowerTellsTheChainsTimeToAPostThatIsDatedByItsStore`, `TestAFollowerThatFellBehindWhileNobodyPostedTakesPosts`

**How it showed.** With `--replace-validators 40`, a tenth of the posts waited over 15 s, and the slowest 82 s. With `--load 60 --overload` they waited up to 49 s. The slowest entered at followers that were 20 to 30 s behind, since their machines had lost a third to a half of their processor time. They were tried about 40 times.

**Cause.** With a retention of 30 s a signature lasts 10 s. The benchmark, like any plain client, dates a signed post by the last block that it has seen, which is its node's tip. The node judged that by its certified head, and found it too old. Since it was syncing, it answered 503 without the chain's time, so every try had the same date.
A later run showed it: at one follower a batch was saved while the tip was 9 s old, and all were refused at once from 14 s on. That is inferred from the times, since the records keep only the code.
[10906](a-charter-makes-a-lagging-follower-refuse-every-post.md) and [10907](a-follower-that-fell-behind-in-a-quiet-while-refuses-every-post.md) add to it, from 3.3 s behind at that retention.

**Fix.** A follower whose head keeps up answers as a live node does, with 400 and `elapsed_ms`, and the client signs again. One whose head is too old to judge a post still answers 503, and sets its head moving.

**Cost.** One more round trip for such a client.

**Wrong guesses.** The fix of 10906 and 10907 was taken for the whole cure. The next run among 520 nodes still had eight batches that were refused until its end. After this fix every post was saved, but [some still waited 33 s](../untested-bugs.md#what-is-left-of-11103).
