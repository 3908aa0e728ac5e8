# A flooder's failed round cost a rollup's post two blocks

- **Bug:** 115
- **State:** fixed
- **Found by:** the simulator's test of a flood by a third, on other seeds
- **Tests:** `TestTheNextRoundsProposerFetchesARollupsPostsOnceTheSealIsOverdue`

**How it showed.** A registered post waited about 3 s, where that test allows 2.5.

**Cause.** The next round's proposer began to fetch only when its round opened, and its block waits 250 ms at most. So it went without the post.

**Fix.** It fetches the posts within registered shares once the present round is overdue, or its proposer is throttled.

**Cost.** Those posts are fetched twice if a late round succeeds after all.

On one of six seeds the longest wait is still 2.7 s. There two flooders have their turns in a row before anybody has throttled them, and a liar may take 3 to 5 s over its own round. That is [bug 179](flooders-turns-in-a-row-delay-a-rollup.md), which is open.
