# Skipped headers were lost with every index, and the chain halted

- **Bug:** 478
- **State:** fixed
- **Found by:** a tester of the operator's tools
- **Tests:** `TestSkippedHeadersOutliveTheIndexBeforeTheirFileIsWhole`, `TestBridgedHeadersOutliveTheIndex`, `TestARebuildKeepsTheHeadersThatItFetchedOutsideTheIndex`

**How it showed.** On a chain with a window of five seconds, each of four validators had its disk replaced in turn. Then all lost their index. All waited for ever in the stage `headers`, and a confirmed blob that they all held got 503.
It took a window of under about 1,024 blocks, so the default chain was not affected.

**Cause.** The fix of [bug 18](no-blob-was-served-once-every-index-was-lost.md) left a gap. A header that a jump skips has no entry in the catalog, and its file of `headers/` is written only when all its 1,024 heights are committed. Until then it was in the index alone.
So were the headers of blocks that a bridge committed without their certificates. A rewind opened the same gap again, by removing the file in which its new tip lay.

**Fix.** Before a jump, a bridge or a rewind takes effect, the store durably writes the headers that it has of the unfinished file to a draft. A rebuild reads the draft where the file fails it, and believes a header, as before, only if its child names its hash. The pruner removes the draft once it has written the file.
`TestANodeThatRebuildsItsIndexSaysWhatItWaitsFor` relied on the bug to make its node wait for a header. It now removes `headers/` too, and demands the same, which a second reader checked.
A tester who attacked the fix found that a rebuild did not replace a damaged or lost draft. It now writes one at its end.

**Cost.** One more file of at most 1,024 headers for each jump, bridge, rewind or rebuild, with its fsyncs. A draft that the disk refuses to read stops a rebuild, as a whole file does, and the error names it. The store's format keeps its name: an earlier release ignores a draft.

**Limits.** The whole files that a jump passes are still written after it, by the pruner, and until then a rebuild needs a peer for them. So it does for a draft that is damaged, which the scrub does not read, and for a jump that an earlier release made in the unfinished file.
