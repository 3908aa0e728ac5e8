# Nothing checked the files of headers or the label

- **Bug:** 123
- **State:** fixed
- **Found by:** a tester who attacked the fixes of the store
- **Tests:** `TestDamageToTheLabelAndToAFileOfHeadersIsFoundAndRepaired`, `TestAShorterWindowIsRefusedWhileTheBlobsAreNotMounted`, `TestTwoRebuildsGiveEachOtherTheHeadersThatTheyLack`, `TestNodesThatAllRebuildGiveEachOtherTheirHeaders`, `TestARebuildShowsOnlyTheHeadersThatAreLinkedToItsLastCommit`, `TestARebuildGoesBackToItsOwnCopiesAfterAPeerHasBridgedAGap`, `TestARebuildAsksPeersThatClaimNothingOnlyForTheHeadersThatItNeedsNext`, `TestAValidatorThatRebuildsGivesItsHeadersToAnyFollower`

**How it showed.** `barge verify` passed an empty file of headers and a damaged label, and nothing ever mended that file. With such damage on every node and every index lost, all waited for good.

**Cause.** Those files were known by their names alone. The label's check of the window was also skipped if `blobs/` was empty, as when its disk is not mounted.

**Fix.** Verify and the scrub follow the hashes through each file, and the scrub writes a damaged one again from the index. Verify reports a bad label, which a start writes again. The window is checked unless the index shows that the store is empty.

Damage that the scrub had not yet met on every node, together with the loss of every index, still stopped them, because a node that rebuilt served no headers.
It now serves those that it has linked to its last commit. All nodes so get down to the same gap, and one with an intact copy leads the others over it. That took four more changes:

- Its reply of headers may begin later than asked, since it lacks the lower ones.
- A rebuild goes back to its own copies once a peer has bridged a gap. It used to ask its peers for all files below.
- A rebuild asks a peer that claims no height only for the run that it needs next.
- A validator that rebuilds does not leave a follower's request for headers to the tree.

**Cost.** The scrub takes up to another hundredth of a core, and Verify reads these files too. Not measured. The meaning of a reply of headers changes, in protocol `/barge/2`. A rebuild has one request under way at a time while no peer claims the heights.
