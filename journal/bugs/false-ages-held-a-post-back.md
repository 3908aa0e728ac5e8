# A liar held back a rollup's oldest post with false ages on copied offers

- **Bug:** 47
- **State:** partly fixed
- **Found by:** a long run of the simulator on other seeds, and a tester who attacked the fixes of the way of a post
- **Tests:** `TestFalseAgesOnCopiesHoldNoOlderPostBack`, `TestAForgedTimeOnACopyHoldsNoOlderPostBack`, `TestAPostIsAsOldAsItsOldestOfferSaysIfItsAuthorOrItsSignatureBearsThatOut`, `TestTheOnlyOriginOfAPostCannotAgeIt`
- **Known issue:** A lying validator that is the only one to offer some of a rollup's posts can give them a false age. During a backlog they then go before that rollup's older posts.

**How it showed.** A validator copied the offers of a rollup's newer posts and said that they were an hour old. The oldest post then waited for as long as the backlog lasted.

**Cause.** A proposer took the largest age that any origin claimed.

**Fix.** A claim that a post is older than its signature counts only if its author makes it, or as far as every origin does. A liar got round that by forging an older time in its copy, which nobody checked, so a signature that makes a post older than the others do is now checked first. A post's only origin is still believed, since the backlog of an outage is signed anew and must stay oldest first. To end that, the author would have to sign the post's age.

**Cost.** A liar's copy can make a post that was signed again look as young as its signature. Some signatures are checked sooner; not measured.
