# False pieces cost an honest proposer its round

- **Bug:** 160
- **State:** open
- **Found by:** a comparison of the documents with the list of promises
- **Tests:** `TestFalsePiecesCostNoProposerItsRoundWhileOneHolderIsLeft`
- **Known issue:** If few honest validators still hold a lock's blobs, 39 liars that send false pieces can make an honest proposer give up on that lock. The repair takes about 7 s, so a height may lose more than the two honest rounds that are promised.

**How it showed.** [protocol.md](../../docs/protocol.md#why-it-makes-progress) admitted it. With one honest holder and silent liars the second proposer has the blobs in time, and with false pieces it does not. The test shows that one round. No run of a whole network has shown a third.

**Cause.** A piece can be checked only with enough others, so a liar that sends one looks like a holder. Six holders are tried in an interval, and the proposer waits for three delays.

**Fix.** None yet, and none has been tried. Asking more holders at once for whole blobs would fill the proposer's link.

**Cost.** None.
