# The Go client could not pass heights whose headers were fetched again

- **Bug:** 10407
- **State:** fixed
- **Found by:** a model that tested the proxy
- **Tests:** `TestTheGoClientPassesExpiredBlocksOfOtherNamespaces`, `TestANodeThatGivesTracesHidesNoRecord`

**How it showed.** A rollup and its proxy were down for longer than the window, while another namespace posted. The proxy reported no gap, but `barge watch --archive` gave 3 of 6 blobs and exited with 4.

**Cause.** For such a block the archive has only traces. They prove that the namespace has no blob in it, but the client took only a section for that.

**Fix.** The proxy gives the traces as `blob_traces`. The client checks them against the header, and takes them only if none is the namespace's.

**Cost.** 32 bytes for each blob of such a block, as hex, and those blocks do not come in pages.
