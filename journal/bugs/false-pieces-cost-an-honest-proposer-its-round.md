# False pieces cost an honest proposer its round

- **Bug:** 160
- **State:** partly fixed
- **Found by:** a comparison of the documents with the list of promises
- **Tests:** `TestFalsePiecesCostNoProposerItsRoundWhileOneHolderIsLeft`, `TestWhoeverHasPrevotedForABlockServesItsPiecesAfterFailedRoundsAndPowerCuts`, `TestOnlyTheLatestBlobsThatAreVouchedForOutliveFailedRounds`, `TestWhatIsVouchedForAtOneHeightIsNotKeptAtTheNext`, `TestWhatIsFoundStagedWhenTheTipMovesOutlivesFailedRounds`, `TestTruePiecesOfLiarsCostNoProposerItsRoundWhileOneHolderIsLeft`
- **Known issue:** If a lock's honest signers have since voted for over 250 other blobs at that height (42 full blocks, or fewer if `max_blobs` is over 6), or have lost their disks, few may still hold its blobs. 39 liars that send pieces which fit a root, and then withhold the blobs, can then make an honest proposer give up on that lock. The repair takes about 7 s, so a height may lose more than the two honest rounds that are promised.

**How it showed.** [protocol.md](../../docs/protocol.md#why-it-makes-progress) admitted it. With one honest holder and silent liars the second proposer has the blobs in time, and with false pieces it does not. The test shows that one round. No run of a whole network has shown a third.

**Cause.** The pieces of a polka's honest signers rebuild its blobs in one round trip, whatever liars do, but with 120 validators only one of those 42 can be spared. And a prevote did not bind its signer to keep the blobs:
they were not yet durable, and later rounds pushed them off the disk and out of the cache. So two power cuts, or 16 rounds of liars, left the proposer to seek a whole copy.

That search is slow. A piece can be checked only with enough others, so a liar that sends one looks like a holder. Six holders are tried in an interval, and the proposer waits for three delays.

**Fix.** A validator makes a block's blobs durable before it prevotes for it. When rounds fail it keeps the last 256 blobs that it has signed for at that height, [also after a restart](a-restart-let-junk-push-out-a-voted-blob.md).
With six blobs a block that outlasts the rounds of 39 liars and two honest proposers, so no search is needed on a timely network, unless [skips](a-liar-stalled-a-height-by-timing-its-lapses.md) give the liars their turns again.

**What is left.** A longer stall still leads to the search, since the disk that it takes must be bounded. There a piece that does not fit the root which it names no longer makes its sender look like a holder. That stops only a careless liar: one can make a root of its own, or send its true piece.

We tried to mend the search. Once the pieces were overdue, the proposer asked all who had sent one for the whole blobs. Both tests then passed. But with 40 honest holders and no liar it was sent 246 blobs in place of 6,
which take 2.6 s at 100 Mbit/s. That loses the round without any liar, and would also happen whenever an overloaded network makes the pieces late. We took it out as worse than the bug.

We found no order of asking that does better, which is no proof that the bug cannot be fixed. Take 40 holders that have each sent a true piece, where 41 are needed. In one run all are honest. In 40 others one is, and the rest will send nothing more. The proposer sees the same until a request is overdue.
Its wait has room for two round trips at most, and the pieces have taken one. To be in time in all those runs it must ask all 40, and in the first they all answer. That argument covers only this wait and these messages. A longer wait, which every liar's round would have too, or a way to call a request off might mend it. Neither was tried.

Nor does it help to ask each holder only for the pieces that its root lacks, which we worked out and did not build. That bounds the honest answers at about ten copies. But each liar can name a root of its own, be asked for a whole blob's worth, and send junk,
which shows only once all of it has come. To be sure of one blob the proposer must so receive 40, which takes 0.42 s at 100 Mbit/s beside the round trip, and its wait for blobs is 0.45 s in round 1. The header would have to name each blob's root.

**Cost.** A prevote waits for the write and the fsync of the blobs that came last, which used to overlap the prevotes' way. The precommit then finds them durable.
Failed rounds can leave 32 MiB more on the disk at one height, which stay for the window, and as much may be copied through memory when other staged blobs are dropped.
