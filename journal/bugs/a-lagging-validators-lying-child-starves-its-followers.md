# A lagging validator's lying child starves its followers

- **Bug:** 7222
- **State:** fixed
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestAValidatorThatStaysFarBehindServesAFollowerThatItsTreeDoesNot`, `TestRationsAreFewAndAskingMoreOftenTakesNobodyElses`

**How it showed.** A validator is far behind, and its one child passes nothing on. A follower that knows no other node gets no old block until the validator has caught up. It could not have been current before then, but it now begins to sync only afterwards.

**Cause.** Such a validator [keeps its link for catching up](../return.md), and leaves its other followers to the tree.

**Fix.** The validator cannot tell this follower from those that the tree feeds. So each that it refuses gets an appointment for one reply, at least 10 s away and 2 s after the last.

**Cost.** Up to about 5 Mbit/s of a validator that is catching up. Such a follower still syncs slowly until then, which a second contact avoids.
