# One sequencer silenced a validator's posts with signatures that were about to end

- **Bug:** 28
- **State:** fixed
- **Found by:** an independent review of the way from a post to a block
- **Tests:** `TestPostsThatAreSignedAgainAndAgainKeepNoOtherFromTheNextProposer`

**How it showed.** A sequencer signed two batches again ten times a second, each time with 250 ms of use. Another rollup's posts at that validator waited 30 s.

**Cause.** The batches were the origin's foremost, and each new signature used more of a turn's room for offers. No proposer could use them, so they were never charged and stayed foremost.

**Fix.** A post that will not last through the next height takes no place among the foremost, and is offered only to the present proposer. A new signature is offered or handed over only if the old one has ended and the new one will last, and takes no more room.

**Cost.** A post in the last 4 s of its signature is offered to one proposer instead of three.
