# What a proxy holds

## The problem

An archive counted a height as complete once it had a header and the blobs. For a block that it had fetched by its header alone, it found the blobs by their traces, which nodes keep for good. That was enough for pointers. But a record's epoch and number are only in the block's section, which nodes drop with the blobs. So an archive could report no gap and never serve some records again: bugs 10401, 10402 and 10407.

## The rule

A height is held only if every route can read it. That is one method, `Block.ListsAll`, which the progress, the streams, the reads of records and the Go client's routes all ask.

| The archive has | The height |
|---|---|
| The section and the blobs | Is held |
| Traces, of which none is the namespace's | Is held. They prove that the section is empty, also to the Go client |
| Traces, all of the namespace and none a record's, and the blobs | Is held. The section is computed from the blobs, and checked against the header |
| Any other traces | Is a gap, and is fetched while a node has it. It still serves pointers and Celestia's reads |

## A second copy of the sections

The rule alone would have made two of the manual's promises false: that lost headers come from any node at any age, and that another proxy's packs close a gap. So the sections need a copy that travels with the packs. These options were judged by reasoning, and only the last was built.

| Option | Cost |
|---|---|
| Tell the operator to copy `headers/` too | A segment's parts stay the only copy of its records' numbers |
| A row in each pack for each section | No more puts. But a section can be larger than a row allows, a pack's rows would no longer all be blobs, and a fill that finds its blobs stored writes no pack |
| A copy beside each save | A fourth put every second in a busy namespace |
| **One object for each finished segment, beside its packs** | One put in 32 blocks, at the same time as the part's |

The newest segment has no copy until it is finished or the proxy stops (12723). If a kill leaves a segment unfinished, whoever writes its last part loads the earlier ones, and copies all. Whatever closes a gap puts the copy too, since a save may have failed between the two puts (12720). Segments that earlier releases wrote have no copy. They have no records either.

A copy is read only for a segment that has traces of the namespace. It is not read back by the check, so its rot shows only if the parts are lost too, as a gap.

## What went wrong on the way

The first version had no third row in the table above. The test of a released archive, whose first headers a late put had cut short, then reported six gaps that the release before had mended.
