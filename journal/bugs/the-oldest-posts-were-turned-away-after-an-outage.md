# The oldest posts were turned away after an outage

- **Bug:** 147
- **State:** fixed
- **Found by:** an independent check of the promises
- **Tests:** `TestABacklogThatIsLargerThanThePoolDrainsOldestFirst`, `TestYoungerPostsDoNotUseTheRationOfOneFromAnOutage`, `TestOnlyAYoungerPostOfTheSameNameThatHasNotLeftGivesUpItsRoom`, `TestAnOvertakenPostFromAnOutageIsHandedOverAgainWhenItsGatewaysWereFull`, `TestAnAgeThatAClientClaimsWinsNoRoom`

**How it showed.** After an outage of a minute, clients waited up to 79 s where 70 are promised. One got 429 fifteen times
in a row while its node committed far younger posts.

**Cause.** A post's remembered age counted only once it was in the pool. Room and rations went by count alone, so each freed
place went to whoever asked next. A follower also dropped a post that its standbys, full of younger ones, had refused.

**Fix.** A post that a node sent away in a stall goes before the younger posts of the same author and namespace there. They do not
count against its ration, and in a full pool the youngest that are not on their way give it their room and keep their ages. If all
standbys refuse it while such posts wait, it stays and is handed over again after the next block. Only the time at which the node
itself first saw the post counts, so a claimed age wins no room. An exchange does not grow the pool, and no other namespace loses a place.
The first four tests fail without the fix; the last guards against a false age. With real processes, the black box's phase `minute` alone then kept T3 on seeds 16 and 22, which had shown the bug, with longest waits of 64.1 and 63.8 s. Five runs before those were short of CPU and not judged: their longest waits were 73 to 95 s.

A post is still refused while the pool is full and every younger one of its name is on its way, or if the younger ones have other names.

**Cost.** After an outage a waiting client may get 503 because an older post has taken its room, and must post again. A refused post's
bytes may go to the standbys once a block. A refusal of a post from an outage looks through the pool. Not measured. No format changes.
