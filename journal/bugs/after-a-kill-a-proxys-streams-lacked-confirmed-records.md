# After a kill a proxy's streams lacked confirmed records

- **Bug:** 12722
- **State:** fixed
- **Found by:** a model that tried to break the fixes of the proxy
- **Tests:** `TestARecordThatAPostHasSavedIsServedWithEveryNodeDead`

**How it showed.** In the scene of 10408, with every node dead, each record could be read by its number, but the streams gave none and said only "waiting".

**Cause.** A stream read the archive up to its progress, and then waited for the nodes.

**Fix.** While no node shows a new block, it also reads those that posts have saved above the progress. At a missing one it says so. A stream by number then locates its next record, and goes on there.

**Cost.** Such a stream gives one block's records a second. One by height cannot pass the blocks that no post has saved, since they may have other writers' blobs. It says so until a node is back.
