# Another branch's attestations counted as copied

- **Bug:** 7643
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestTheSlotsOfAnotherBranchAreFilledAnew`

**How it showed.** An archive was down during two orders, and was rewound with the last. It said that it had copied everything. Once the others had pruned their attestations, nobody could prove the blobs of the heights that it had given up (V1).

The finder later showed the same after a fork that one order had settled, as 7647.

**Cause.** A slot counted as filled unless the known orders said that its block was given up. They cannot say so if one of them is missing, nor of a fork's rival at a kept height. Only a client's read compared the slot with the header.

**Fix.** A slot of an earlier era than the last order's counts only if it has the stored header's hash. That holds for what a node seeks, takes and serves. Nothing is deleted: the true attestation overwrites it. So the next start also mends a node that is in that state, if a peer still has the window.

**Cost.** After an order, each start reads the headers of the earlier eras that it keeps, at most 4,096 a second. We did not time that.
