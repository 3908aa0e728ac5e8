# A liar held back a rollup's oldest post with false ages on copied offers

- **Bug:** 47
- **State:** partly fixed
- **Found by:** a long run of the simulator on other seeds, and a tester who attacked the fixes of the way of a post
- **Tests:** `TestFalseAgesOnCopiesHoldNoOlderPostBack`, `TestAForgedTimeOnACopyHoldsNoOlderPostBack`, `TestAPostIsAsOldAsItsOldestOfferSaysIfItsAuthorOrItsSignatureBearsThatOut`, `TestTheOnlyOriginOfAPostCannotAgeIt`, `TestPostsThatWereSignedAnewAfterAnOutageKeepTheAgeThatTheirOnlyOriginGives`, `TestTheOnlyOriginOfAPostCannotAgeItBeyondItsSignedFirstTry`, `TestTheOnlyOriginOfAPostThatWasSignedInAnOutageCannotAgeIt`, `TestACopyCannotMakeAPostYoungerThanItsSignedFirstTry`, `TestANodeSignsTheFirstTryOfItsClientsPosts`, `TestAClientSignsTheFirstTryOnceNoEarlierProcessCanHaveMadeIt`
- **Known issue:** A lying validator that is the only one to offer some of a rollup's posts can give them a false age, if the rollup signs them itself and without `Barge-First-Try`, as package `client` does until a minute after its first receipt. During a backlog they then go before that rollup's older posts. No fix is possible for such posts. With that header it can still add the age of the block by which the post is dated, which in an outage is the time since that began.

**How it showed.** A validator copied the offers of a rollup's newer posts and said that they were an hour old. The oldest post then waited for as long as the backlog lasted.

**Cause.** A proposer took the largest age that any origin claimed.

**Fix.** A claim that a post is older than its signature counts only if its author makes it, or as far as every origin does. A liar got round that by forging an older time in its copy, which nobody checked, so a signature that makes a post older than the others do is now checked first. An author can now also sign how long ago it first made the post, and a proposer then believes no origin beyond that and the age of the signature. A node does so for its clients.
Package `client` does from a minute after its first receipt: until then it may be repeating the posts of an earlier process, whose ages only the nodes know.
Without that statement a post's only origin is still believed, since the backlog of an outage is signed anew and must stay oldest first.

**Why the rest cannot be fixed at the proposer.** Take a post that is signed after an outage, and that one validator offers as a minute old. In one world that is true: the validator sent its client away, and the client has signed it anew.
It must then go before younger posts, as [promised](../../docs/promises.md). In the other the post is new, and the validator lies. The chain, the signatures, the offers and their times are the same in both, so every rule gives both the same order.
`TestTheOnlyOriginOfAPostCannotAgeIt` and the test after it are those worlds, though the liar's needs no outage. Nobody else can bear the age out, since no other node need have seen the post. Only the author can, and to require that would take their place from the clients that cannot know it.

That argument does not cover a post with a signed first try that is made in an outage. It is dated by the block before, so its signature bears out the whole outage: posts of a second ago took the slot of one of 28 s ago.
Its author could sign the first try relative to when it saw that block, which may be a negative number. That changes the signed form and every client, and was not built.

**What was tried.** With no age believed beyond the signature unless the author claims it, the longest wait in `TestTheBacklogOfAnOutageIsSoonGone` rose from 65 to 77 s, where 70 are promised, with no liar at all.
A second try believed no age from before the time by which the chain has shown that nobody was waiting. Every honest post is younger than that too, so a liar's still went first: on a calm chain it could claim 22 s. The marked test then passed, but only because its chain has just begun.

**Cost.** A liar's copy can make a post that was signed again without a first try look as young as its signature. Some signatures are checked sooner; not measured.
A signed post is four bytes longer with a first try, in protocol `/barge/3`. Old signatures stay valid. A node signs a repeated post twice.
A signature is dated by a block, so a liar can still add that block's age: about a second, up to 15 s with package `client` at a low rate, and in an outage the time since it began.
