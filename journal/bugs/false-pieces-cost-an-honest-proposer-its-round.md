# False pieces cost an honest proposer its round

- **Bug:** 160
- **State:** fixed
- **Found by:** a comparison of the documents with the list of promises
- **Tests:** `TestFalsePiecesCostNoProposerItsRoundWhileOneHolderIsLeft`, `TestWhoeverHasPrevotedForABlockServesItsPiecesAfterFailedRoundsAndPowerCuts`, `TestOnlyTheLatestBlobsThatAreVouchedForOutliveFailedRounds`, `TestWhatIsVouchedForAtOneHeightIsNotKeptAtTheNext`, `TestWhatIsFoundStagedWhenTheTipMovesOutlivesFailedRounds`, `TestTruePiecesOfLiarsCostNoProposerItsRoundWhileOneHolderIsLeft`, `TestPiecesUnderRootsOfTheirOwnCostNoProposerItsRoundWhileOneHolderIsLeft`, `TestOneHonestHolderIsEnoughOnceTheHoldersArePressed`

**How it showed.** [protocol.md](../../docs/posts.md) admitted it. With one honest holder and silent liars the second proposer has the blobs in time, and with false pieces it does not. The test shows that one round. No run of a whole network has shown a third.

**Cause.** The pieces of a polka's honest signers rebuild its blobs in one round trip, whatever liars do, but with 120 validators only one of those 42 can be spared. And a prevote did not bind its signer to keep the blobs:
they were not yet durable, and later rounds pushed them off the disk and out of the cache. So two power cuts, or 16 rounds of liars, left the proposer to seek a whole copy.

That search is slow. A piece can be checked only with enough others, so a liar that sends one looks like a holder. Six holders are tried in an interval, and the proposer waits for three delays.

**The first fix.** A validator makes a block's blobs durable before it prevotes for it. When rounds fail it keeps the last 256 blobs that it has signed for at that height, [also after a restart](a-restart-let-junk-push-out-a-voted-blob.md).
With six blobs a block that outlasts the rounds of 39 liars and two honest proposers, so no search is needed on a timely network, unless [skips](a-liar-stalled-a-height-by-timing-its-lapses.md) give the liars their turns again.

**What that left.** A longer stall still leads to the search, since the disk that it takes must be bounded. There a piece that does not fit the root which it names no longer makes its sender look like a holder. That stops only a careless liar: one can make a root of its own, or send its true piece.

We tried to mend the search. Once the pieces were overdue, the proposer asked all who had sent one for the whole blobs. Both tests then passed. But with 40 honest holders and no liar it was sent 246 blobs in place of 6,
which take 2.6 s at 100 Mbit/s. That loses the round without any liar, and would also happen whenever an overloaded network makes the pieces late. We took it out as worse than the bug.

We found no order of asking that does better, which is no proof that the bug cannot be fixed. Take 40 holders that have each sent a true piece, where 41 are needed. In one run all are honest. In 40 others one is, and the rest will send nothing more. The proposer sees the same until a request is overdue.
Its wait has room for two round trips at most, and the pieces have taken one. To be in time in all those runs it must ask all 40, and in the first they all answer. That argument covers only this wait and these messages. A longer wait, which every liar's round would have too, or a way to call a request off might mend it. Neither was tried.

Nor does it help to ask each holder only for the pieces that its root lacks, which we worked out and did not build. That bounds the honest answers at about ten copies. But each liar can name a root of its own, be asked for a whole blob's worth, and send junk,
which shows only once all of it has come. To be sure of one blob the proposer must so receive 40, which takes 0.42 s at 100 Mbit/s beside the round trip, and its wait for blobs is 0.45 s in round 1. The header would have to name each blob's root.

**The second fix** came with rows. After one round trip the proposer *presses* every holder that has sent a piece, at once, for what that piece's root still lacks.
All honest holders name one root, so their answers are bounded: k of them send 41 − k pieces each, which is ten copies at most. A root with ten pieces or fewer is asked for the whole row instead, which is at most ten copies too, and keeps nothing in memory if it is false.
One honest holder then brings the row in the second round trip, whether the liars send true pieces, pieces under roots of their own, or nothing.

That is the design that the paragraph above rejects, and we now think its argument beside the point. Liars that answer with junk do fill the proposer's link, but they need no request for that: their [budgets](../../docs/wire.md#budgets) let them save up 35 MB, which is more than these answers.
So it is the known cost of a flood, and no longer one of false pieces. Ten useless copies can come without any liar, when the pieces are only late. That is why only one full row is pressed at a time, each holder once, and why a validator that is not the proposer waits four transfers first.
A lock of many rows with one honest holder can therefore still take more than one round.

**Cost.** A prevote waits for the write and the fsync of the blobs that came last, which used to overlap the prevotes' way. The precommit then finds them durable.
Failed rounds can leave 32 MiB more on the disk at one height, which stay for the window, and as much may be copied through memory when other staged blobs are dropped.
