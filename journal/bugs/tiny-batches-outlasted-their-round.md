# A block of many tiny batches outlasted its round

- **Bug:** 92
- **State:** fixed
- **Found by:** an independent run of the simulator on fresh seeds
- **Tests:** `TestManyTinyBatchesShareTheirWayToTheBackground`

**How it showed.** 20 of 47,821 seeds had a backlog that was not gone after the calm, or four honest rounds at one height. All had few validators, and 60 or 255 blobs a block.

**Cause.** With few validators a batch has one to three blobs. Each went to the background and back by itself, and that way waits twice for a busy core, however little there is to do.

**Fix.** Small jobs that wait share one trip, up to the bytes of one full blob. The seven seeds that replay with real signatures now pass. `TestBatchesAreRebuiltInTheBackgroundOneAtATime` now uses full blobs, since its small ones would share a trip; it asserts the same.

The same run showed two mistakes of the simulator's own checks, which are mended too. It judged the minute after wrong clocks were corrected even if the run had ended before, beyond f. And it called a network timely while a downlink still carried what it had been given in the storm.

**Cost.** None for full blobs, which go one batch at a time as before. Not measured for small ones.
