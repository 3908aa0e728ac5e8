# A liar passed off an expired receipt as the newest

- **Bug:** 240
- **State:** partly fixed
- **Found by:** an independent review of package `client`
- **Tests:** `TestNoNodeCanPassOffAReceiptThatHasRunOutAsTheNewest`, `TestALiarAndA410DoNotOutvoteAnArchive`, `TestALiarAndA410DoNotOutvoteAFrozenArchiveThatIsNotNamed`
- **Known issue:** If every copy of a blob has expired, a lying node can make `Client.Receipt` give an older copy's receipt while an archive among the client's nodes is silent. The receipt is true, but not the newest. Name that archive in `Archives`.

**How it showed.** Bytes were committed at height 2, and again at 125 when that copy had expired. One lying node of three made `Client.Receipt` say 2.

**Cause.** The client took the first receipt that a certified block bore out. A post's receipt had to be recent, but one that was looked up did not.

**Fix.** A receipt from before the retry window stands only once more than half of the nodes have given theirs, or have said that they have none. The highest counts.
A liar can still choose among copies of the last hour, which are in different namespaces. A payload needs no such rule: its manifest names its pieces, so every copy expires with the same piece.

**Archives.** A tester who attacked that fix let the newer copy expire too. The liar and a node that said 410 were then a majority, and outvoted an archive that was 200 ms slower.
A node that has no receipt speaks only for its window. So after such an answer the client also waits for each archive that it was given, and for any other node that may be one and gives its status. A liar can still choose among expired copies while an archive that was not named as one is silent: to wait for every silent node would cost more than the 3 s that C3 allows, as in [bug 161](a-silent-node-holds-up-expired.md).

**Cost.** To look up a receipt that is over an hour old takes a second inquiry, at every node of the client, and waits until more than half of them answer. An archive counts among them, so one that is down holds up such a receipt, since it may know of a later one.
