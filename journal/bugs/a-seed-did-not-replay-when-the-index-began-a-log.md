# A seed did not replay when the index began a new log

- **Bug:** 13450
- **State:** fixed
- **Found by:** CI, in `TestASeedReplaysExactly`, after passing runs of the same code
- **Tests:** `TestEachBatchOfTheIndexCostsOneFsync`, `TestASeedReplaysExactly`

**How it showed.** In seed 268435633, with 600 slots a block, a validator committed block 35 a quarter of a second later in 3 of 48 runs. It is a fault of the simulator alone.

**Cause.** The simulated disk charged for every fsync of Pebble's log. Pebble also syncs a log to close it, when its memtable is full. The memtable is a skip list whose nodes have random heights, so that came one batch earlier or later. Any run that filled a memtable could differ, with a chance that grew with its blocks, and the extra fsync also brought a planned crash one write nearer.

**Fix.** An fsync that only closes a log whose batches are durable costs nothing, and passes no hook. The seed then gave one trace in 100 runs.

**Wrong guess.** That the order of a map had leaked into the protocol. All 83 loops over maps that the simulator links were read, and none lets its order decide an event.
