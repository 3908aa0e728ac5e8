# A new node on a slow link never leaves height 0

- **Bug:** 10908
- **State:** fixed
- **Found by:** a model that tried suspected faults on the real programs
- **Tests:** `TestANewNodeOnASlowLinkReachesTheTip`

**How it showed.** An empty follower with 1 Mbit/s joined an idle chain of 4,600 small blocks. It was still at height 0 after 15 MB in 120 s, and in one run after 360 s. At 2 Mbit/s it was live in 158 s, with 39.5 MB. At 20 Mbit/s it reached the tip in a few seconds, with 2.8 MB.

**Cause.** The base is replaced every 10 s, in `catchup/join.go`, which drops the headers that are under way. Stored ones are kept, but no full reply arrived in 10 s.

**Fix.** Replies fit the link, as for [10905](a-node-on-a-slow-link-never-catches-up.md), which also has the cost.
