# A liar held back a rollup's oldest post with false ages on copied offers

- **Bug:** 47
- **State:** partly fixed
- **Found by:** a long run of the simulator on other seeds, and a tester who attacked the fixes of the way of a post
- **Tests:** `TestFalseAgesOnCopiesHoldNoOlderPostBack`, `TestAForgedTimeOnACopyHoldsNoOlderPostBack`, `TestAPostIsAsOldAsItsOldestOfferSaysIfItsAuthorOrItsSignatureBearsThatOut`, `TestTheOnlyOriginOfAPostCannotAgeIt`, `TestPostsThatWereSignedAnewAfterAnOutageKeepTheAgeThatTheirOnlyOriginGives`
- **Known issue:** A lying validator that is the only one to offer some of a rollup's posts can give them a false age. During a backlog they then go before that rollup's older posts. No fix is possible while a client signs only the time of its latest try.

**How it showed.** A validator copied the offers of a rollup's newer posts and said that they were an hour old. The oldest post then waited for as long as the backlog lasted.

**Cause.** A proposer took the largest age that any origin claimed.

**Fix.** A claim that a post is older than its signature counts only if its author makes it, or as far as every origin does. A liar got round that by forging an older time in its copy, which nobody checked, so a signature that makes a post older than the others do is now checked first. A post's only origin is still believed, since the backlog of an outage is signed anew and must stay oldest first.

**Why the rest cannot be fixed at the proposer.** Take a post that is signed after an outage, and that one validator offers as a minute old. In one world that is true: the validator sent its client away, and the client has signed it anew.
It must then go before younger posts, as [promised](../../docs/promises.md). In the other the post is new, and the validator lies. The chain, the signatures, the offers and their times are the same in both, so every rule gives both the same order.
The last two tests are those worlds, though the liar's needs no outage. Nobody else can bear the age out, since no other node need have seen the post. Only an author that signed the time of its first try could, which would change the signed post and every client.

**What was tried.** With no age believed beyond the signature unless the author claims it, the longest wait in `TestTheBacklogOfAnOutageIsSoonGone` rose from 65 to 77 s, where 70 are promised, with no liar at all.
A second try believed no age from before the time by which the chain has shown that nobody was waiting. Every honest post is younger than that too, so a liar's still went first: on a calm chain it could claim 22 s. The marked test then passed, but only because its chain has just begun.

**Cost.** A liar's copy can make a post that was signed again look as young as its signature. Some signatures are checked sooner; not measured.
