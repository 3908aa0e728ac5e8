# The headers of a batch's parts took a node to 620 MB

- **Bug:** 118
- **State:** fixed
- **Found by:** a tester who attacked the fixes of the API
- **Tests:** `TestTheHeaderOfABatchsPartIsBounded`

**How it showed.** 520 unfinished batches, each with 9,900 empty fields in a part's header, raised a node's memory to 618 MB. It took the right to post.

**Cause.** Only the request's own header was bounded in lines, and a part's was kept while its body was read.

**Fix.** About 1 KiB may be read for a part's header, which is dropped once it is parsed.

**Cost.** A part's header or a preamble of over 1 KiB may be refused. A batch is read in smaller steps; not measured.
