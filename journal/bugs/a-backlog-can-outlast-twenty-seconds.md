# A minute's backlog can outlast twenty seconds

- **Bug:** 178
- **State:** fixed
- **Found by:** the simulator's tests, run on other seeds
- **Tests:** `TestTheBacklogIsAsSoonGoneIfTheOutageBeganAmidAVote`, `TestTheWaitForPrevotesIsShortIfOnlyTheGoneCouldCompleteAPolka`, `TestTheWaitForPrevotesIsTheUsualOneOnceAQuorumHasPrevoted`, `TestARoundThatNeedsTheGoneWaitsLittleForItsProposalAndPrecommits`

**How it showed.** `TestTheBacklogOfAnOutageIsSoonGone` fails on 5 of the seeds 1 to 20. On four, a post made 20 s after the outage waited 2.6 to 3.3 s, where the test allows 2.5. On seed 5 a receipt took 71.6 s, where it allows 70.

**Cause.** On those four seeds the validators stop amid a vote. They must pass in three rounds when they return, and with two others gone each of those fails, which takes 3.9 s. The first block after it is dated before the outage, so a post that a node signs by that tip has already ended, and the second is empty too.
Full blocks begin 5.6 s after the return, where the other seeds need 3 to 4. The links then carry a full block in 0.43 s, so 240 posts take 17 s more.

On seed 5 most followers hang on one, whose uplink is full with their posts and their blocks. The post is committed after 67 s, and its entry node gets that block 4.6 s later.

**What was tried.** [A lost post](a-follower-dropped-anothers-post-in-silence.md) was a third cause, and is mended. The passes keep a validator from signing twice, and signing by the tip keeps a post from taking two slots, so neither was changed.

**Fix.** Each of the three rounds waited in full for the prevotes of the two validators that were gone. That wait is now the one for a lost session, if so many have passed that a polka needs a validator that has no session and has signed nothing at this height or the last.
Full blocks then begin a second sooner. A late follower also [hands over more](a-late-follower-holds-a-backlog-back.md).

Of the seeds 1 to 20 only 13 then failed, with a wait of 2.52 s. After later fixes of other bugs none does: the longest wait is 2.16 s, and the longest receipt took 67.7 s.
Which change mended seed 13 was not found, and the margin is small. More could be had by fetching for a block two heights ahead, which was not built.

One more message at each start then brought the failure back, with waits of 2.50 and 2.65 s. Such a round still waited in full for its proposal and for precommits. Those waits are now short too, which begins the full blocks about a second sooner.

**Cost.** A validator that returns just then has 200 ms and not 625 to save round 0, in a round in which others have passed.
