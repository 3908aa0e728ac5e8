# A node that posts batches takes most of the commons

- **Bug:** 2307
- **State:** fixed
- **Found by:** a model that tested rows and shares
- **Tests:** `TestQuickEmptyBlocksDoNotEraseWhatAnAuthorHasHadOfTheCommons`

**How it shows.** A share is registered. Three followers each keep 12 blobs waiting in the commons, and one of them posts batches of six. In 30 s they got 21, 21 and 126 blobs. It does not show in every run.

**Cause.** What an author has had fades by blocks, each of which counts as a second. [Quick empty blocks](a-backlog-spins-out-empty-blocks.md) erase it before the next turn, so authors get equal numbers of posts, and not of blobs.

**Fix.** A block counts for its part of an interval, by its time or by its slots, whichever is more. The same goes for the slots that a namespace has had beyond its share.

**Cost.** None known. The rations by which an entry node refuses a flood still count blocks, since they predict blocks.
