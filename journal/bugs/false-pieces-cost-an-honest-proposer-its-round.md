# False pieces cost an honest proposer its round

- **Bug:** 160
- **State:** partly fixed
- **Found by:** a comparison of the documents with the list of promises
- **Tests:** `TestFalsePiecesCostNoProposerItsRoundWhileOneHolderIsLeft`, `TestTruePiecesOfLiarsCostNoProposerItsRoundWhileOneHolderIsLeft`
- **Known issue:** If few honest validators still hold a lock's blobs, 39 liars that send pieces which fit a root, and then withhold the blobs, can make an honest proposer give up on that lock. The repair takes about 7 s, so a height may lose more than the two honest rounds that are promised.

**How it showed.** [protocol.md](../../docs/protocol.md#why-it-makes-progress) admitted it. With one honest holder and silent liars the second proposer has the blobs in time, and with false pieces it does not. The test shows that one round. No run of a whole network has shown a third.

**Cause.** A piece can be checked only with enough others, so a liar that sends one looks like a holder. Six holders are tried in an interval, and the proposer waits for three delays.

**Fix.** A piece that does not fit the root which it names no longer makes its sender look like a holder. That stops only a careless liar: one can make a root of its own, or send its true piece.

We tried the rest. Once the pieces were overdue, the proposer asked all who had sent one for the whole blobs. Both tests then passed. But with 40 honest holders and no liar it was sent 246 blobs in place of 6,
which take 2.6 s at 100 Mbit/s. That loses the round without any liar, and would also happen whenever an overloaded network makes the pieces late. We took it out as worse than the bug.

We found no order of asking that does better, which is no proof that the bug cannot be fixed. Take 40 holders that have each sent a true piece, where 41 are needed. In one run all are honest. In 40 others one is, and the rest will send nothing more. The proposer sees the same until a request is overdue.
Its wait has room for two round trips at most, and the pieces have taken one. To be in time in all those runs it must ask all 40, and in the first they all answer. That argument covers only this wait and these messages. A longer wait, which every liar's round would have too, or a way to call a request off might mend it. Neither was tried.

**Cost.** None.
