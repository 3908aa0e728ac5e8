# Lying standbys could keep a follower refusing posts

- **Bug:** 515
- **State:** fixed
- **Found by:** a review of [the refusal of posts](../full-disks.md), before any release had it
- **Tests:** `TestLiarsThatClaimFullDisksStopNoPost`

**How it showed.** A follower whose upstream and standbys all claimed that the chain had no room refused posts for the whole minute of the test.

**Cause.** It replaces standbys when its posts come to nothing, and these posts never left it.

**Fix.** It also replaces them, one every 5 s, while they make that claim. In the test it then refuses for under a second.

**Cost.** Followers keep changing standbys while the disks are really full, as they do under overload.

**Checked.** A model-written second reading found that a false claim of a full disk does no more than silence. The test fails without the fix.
