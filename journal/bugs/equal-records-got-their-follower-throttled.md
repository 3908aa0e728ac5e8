# Equal records got their follower throttled

- **Bug:** 10508
- **State:** fixed
- **Found by:** a model that tested ordered namespaces
- **Tests:** `TestEachOfSomeEqualRecordsEarnsItsRefund`

**How it showed.** With `--max-blobs 256 --block-bytes 768KiB`, a sequencer sent equal small records through a follower. It saved 2,858 in a minute, where distinct ones came to 13,325. A third of another rollup's posts at that follower were passed over, by up to 19 blocks.

**Cause.** A gateway refunds a follower's post once it is committed, and remembered the poster by the blob's commitment. So equal records earned one refund a block, and the gateways read all of that follower's frames slowly.

**Fix.** The poster is remembered by the commitment and the record's number. The number is taken from the signed post, since blobs travel without their marks.

**Cost.** Eight more bytes for each remembered post, of which there are no more than before.

**Not changed.** The same bytes in several namespaces at once still earn one refund.
