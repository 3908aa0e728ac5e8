# One liar filled in the refusal of the others

- **Bug:** 165
- **State:** fixed
- **Found by:** a tester of the clients
- **Tests:** `TestOneLiarDoesNotFillInTheRefusalOfTheOthers`

**How it showed.** The first of three nodes gave the same code as the other two, with false fields. A 410 named height 9999 as the earliest, so a reader that resumed there skipped blobs. A 404 with a genesis made `barge get` say that every node follows another chain.

**Cause.** The client counted the codes, and returned the first node's whole refusal.

**Fix.** Refusals agree only if they also agree on whether the chain is another. Of those that do, the one with the lowest earliest height stands. A tester who attacked that fix named the lowest height and put a false one in the sentence, which `barge watch` printed. So where the sentences of a 410 differ, the client writes its own. Those of other refusals are one node's.

**Cost.** A liar can name too low a height. A reader that resumes there is refused again, and skips nothing.
