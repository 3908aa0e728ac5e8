# A token holder's 429s were missing from the metric of posts

- **Bug:** 97
- **State:** fixed
- **Found by:** a tester of the operator's tools
- **Tests:** `TestEachRefusalForLackOfRoomIsCountedOnce`

**How it showed.** 192 of 264 valid posts got 429, and `barge_posts_total` showed all as saved, so `BargePostsFailing` could not fire.

**Cause.** Only what reached the replica was counted. A token's share, and the API's memory for posts, refuse before that.

**Fix.** The API counts those refusals as `overloaded`, once for each request.

**Cost.** None.
