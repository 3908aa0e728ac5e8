# A follower that its region had left behind fetched one block at a time from one validator

- **Bug:** 266
- **State:** fixed
- **Found by:** `TestARegionReturns`, after the fix of bug 239 had shifted its timing
- **Tests:** `TestARegionReturns`, with the tag `long`. The smaller region that it has without that tag does not show it

**How it showed.** The last two followers of a returning region reached the tip after 10.1 s, where the test allows 10. All others were there after 7 s.

**Cause.** Their only peers were each other and three validators, two of which still spared their links. A node that shares a catch-up has one request at each peer, so the third's link was idle between replies.

**Fix.** A follower may have a second request waiting at a validator that has caught up. The test now takes 9.6 s, and two other seeds 7.7 and 8.5 s, about as before.

**Cost.** None that was seen: the validators vote after 5.5 s and not 5.4, and posts wait as long.
