# A node whose loop was stuck never answered a post

- **Bug:** 40
- **State:** fixed
- **Found by:** an independent review of the API
- **Tests:** `TestAPostDoesNotWaitForALoopThatIsStuck`

**How it showed.** With its log blocked, a node gave a post no answer in 70 s, and its status had no `cannot_commit`.

**Cause.** A request that ended waited for the loop to forget it, so that the date in its answer would hold. Only the loop could set `cannot_commit`.

**Fix.** A request that ends is put on a list, which the loop empties after each commit and before it signs again. Once the loop is 3 s late the status has `cannot_commit`, and posts get 503, also those that wait.

**Cost.** A node that wakes from a pause of over 3 s may answer 503 to posts that it could have saved.
