# A liar passed off an expired receipt as the newest

- **Bug:** 240
- **State:** fixed
- **Found by:** an independent review of package `client`
- **Tests:** `TestNoNodeCanPassOffAReceiptThatHasRunOutAsTheNewest`, `TestALiarAndA410DoNotOutvoteAnArchive`, `TestALiarAndA410DoNotOutvoteAFrozenArchiveThatIsNotNamed`, `TestAReceiptIsNotTheNewestWhileMostNodesKnowOfALaterCopy`, `TestOneNodesTaleOfALaterCopyHoldsUpNoReceipt`

**How it showed.** Bytes were committed at height 2, and again at 125 when that copy had expired. One lying node of three made `Client.Receipt` say 2.

**Cause.** The client took the first receipt that a certified block bore out. A post's receipt had to be recent, but one that was looked up did not.

**Fix.** A receipt from before the retry window stands only once more than half of the nodes know of no later one. The highest counts.
A liar can still choose among copies of the last hour, which are in different namespaces. A payload needs no such rule: its manifest names its pieces, so every copy expires with the same piece.

**Archives.** A tester who attacked that fix let the newer copy expire too. The liar and a node that said 410 were then a majority, and outvoted an archive that was 200 ms slower.
A second fix waited for archives, and failed if one was silent and not named, or if the liar was the only archive.

The cause was that a 410 counted as "no later copy". But every node has all headers, and so knows the last block that had the bytes, also when that has expired. A 410 now names it, as `height`, and supports only a receipt that is no earlier.
So a true receipt stands with no wait for a silent node, and a liar's lacks its majority whoever is silent. If most nodes name a later copy the answer is "expired", which waits for possible archives as [it always does](a-silent-node-holds-up-expired.md).

**Cost.** One more field in a 410. The 410 of a node from before this fix supports no receipt. To look up a receipt that is over an hour old takes a second inquiry, at every node of the client, and waits until more than half of them answer. A named archive counts among them.
