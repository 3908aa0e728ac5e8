# A liar held back a rollup's oldest post with false ages on copied offers

- **Bug:** 47
- **State:** partly fixed
- **Found by:** a long run of the simulator on other seeds, and a tester who attacked the fixes of the way of a post
- **Tests:** `TestFalseAgesOnCopiesHoldNoOlderPostBack`, `TestAForgedTimeOnACopyHoldsNoOlderPostBack`, `TestAPostIsAsOldAsItsOldestOfferSaysIfItsAuthorOrItsSignatureBearsThatOut`, `TestTheOnlyIngressOfAPostCannotAgeIt`, `TestPostsThatWereSignedAnewAfterAnOutageKeepTheAgeThatTheirOnlyIngressGives`, `TestTheOnlyIngressOfAPostCannotAgeItBeyondItsSignedFirstTry`, `TestTheOnlyIngressOfAPostThatWasSignedInAnOutageCannotAgeIt`, `TestACopyCannotMakeAPostYoungerThanItsSignedFirstTry`, `TestANodeSignsTheFirstTryOfItsClientsPosts`, `TestANodeSignsThatAPostWasMadeAfterTheBlockByWhichItIsDated`, `TestAClientSignsTheFirstTryOnceNoEarlierProcessCanHaveMadeIt`

**How it showed.** A validator copied the offers of a rollup's newer posts and said that they were an hour old. The oldest post then waited for as long as the backlog lasted.

**Cause.** A proposer took the largest age that any origin claimed.

**Fix.** A claim that a post is older than its signature counts only if its author makes it, or as far as every origin does. A liar got round that by forging an older time in its copy, which nobody checked, so a signature that makes a post older than the others do is now checked first. An author can now also sign how long ago it first made the post, and a proposer then believes no origin beyond that and the age of the signature. A node does so for its clients.
Package `client` does from a minute after its first receipt: until then it may be repeating the posts of an earlier process, whose ages only the nodes know.
Without that statement a post's only origin is still believed, since the backlog of an outage is signed anew and must stay oldest first.

**Why the rest cannot be fixed at the proposer.** Take a post that is signed after an outage, and that one validator offers as a minute old. In one world that is true: the validator sent its client away, and the client has signed it anew.
It must then go before younger posts, as [promised](../../docs/promises.md). In the other the post is new, and the validator lies. The chain, the signatures, the offers and their times are the same in both, so every rule gives both the same order.
`TestTheOnlyIngressOfAPostCannotAgeIt` and the test after it are those worlds, though the liar's needs no outage. Nobody else can bear the age out, since no other node need have seen the post. Only the author can, and to require that would take their place from the clients that cannot know it.

**Posts that are made in an outage.** Such a post is dated by the block before, so its signature bore out the whole outage: posts of a second ago took the slot of one of 28 s ago.
The first try now counts from the signed time, and may be negative. A node and package `client` take off the time for which they have known that block, by the monotonic clock, less the usual gap between blocks.
They do not go by the block's date, since a clock that is ahead would then make an honest post younger than it is, and cost it its place.
The node's half was once undone, since a test of a backlog then missed its limit by 0.2 s. That was the rest of bug 178, and with it mended the test has 0.6 s to spare.

**Why package `client` cannot state it from its first post.** A process that has just started is handed a post. Either that is new, or an earlier process made it a minute ago and the nodes keep its place. The client sees the same in both cases.
If it stated "now", a rollup that restarts in an outage would lose the order of its backlog with no liar at all. It would need a disk, or an entry node's word, which may be the liar's.

**What was tried.** With no age believed beyond the signature unless the author claims it, the longest wait in `TestTheBacklogOfAnOutageIsSoonGone` rose from 65 to 77 s, where 70 are promised, with no liar at all.
A second try believed no age from before the time by which the chain has shown that nobody was waiting. Every honest post is younger than that too, so a liar's still went first: on a calm chain it could claim 22 s. The marked test then passed, but only because its chain has just begun.

**Cost.** A liar's copy can make a post that was signed again without a first try look as young as its signature. Some signatures are checked sooner; not measured.
A signed post is four bytes longer with a first try, in protocol `/barge/3`. Old signatures stay valid. A node signs a repeated post twice.
Since `/barge/4` that number has a sign. What clients stated before means the same, unless it was over 24 days, which is now refused.
A liar can still add about a second, and the age that the dating block had when the author first saw it. That is large only for a client that was idle when an outage began, and for the block or two that end an outage but were dated before it.
