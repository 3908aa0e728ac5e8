# A minute's backlog can outlast twenty seconds

- **Bug:** 178
- **State:** open
- **Found by:** the simulator's tests, run on other seeds
- **Tests:** `TestTheBacklogIsAsSoonGoneIfTheOutageBeganAmidAVote`
- **Known issue:** If a minute's outage begins amid a vote and no validator can be spared afterwards, its backlog takes about 23 s instead of 20, and new posts meanwhile up to 3.3 s. Behind a follower whose uplink is full, a receipt can come 12 s later than the outage lasted, where 10 are promised.

**How it showed.** `TestTheBacklogOfAnOutageIsSoonGone` fails on 5 of the seeds 1 to 20. On four, a post made 20 s after the outage waited 2.6 to 3.3 s, where the test allows 2.5. On seed 5 a receipt took 71.6 s, where it allows 70.

**Cause.** On those four seeds the validators stop amid a vote. They must pass in three rounds when they return, and with two others gone each of those fails, which takes 3.9 s. The first block after it is dated before the outage, so a post that a node signs by that tip has already ended, and the second is empty too.
Full blocks begin 5.6 s after the return, where the other seeds need 3 to 4. The links then carry a full block in 0.43 s, so 240 posts take 17 s more.

On seed 5 most followers hang on one, whose uplink is full with their posts and their blocks. The post is committed after 67 s, and its entry node gets that block 4.6 s later.

**What was tried.** [A lost post](a-follower-dropped-anothers-post-in-silence.md) was a third cause, and is mended. The passes keep a validator from signing twice, and signing by the tip keeps a post from taking two slots, so neither was changed.
What is left is to fetch for a block two heights ahead, or to hand over fewer copies on a full link. Neither was built.
