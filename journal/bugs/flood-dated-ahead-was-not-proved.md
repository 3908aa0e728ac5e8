# A flood that dated its signatures ahead was not proved one

- **Bug:** 140
- **State:** fixed
- **Found by:** a tester who attacked the fixes of the way of a post
- **Tests:** `TestAFloodThatIsDatedAheadIsProvedToo`

**How it showed.** Three times the largest backlog was posted to one node, dated 2 s ahead. It was never marked as a flood.

**Cause.** A post counted only if its time had come when it arrived, but the pool takes posts that are dated ahead.

**Fix.** A post counts if it is dated no further ahead than a node accepts.

**Cost.** None known.
