# Readers starve each other at a slow bucket

- **Bug:** 6762
- **State:** open
- **Found by:** a model that tested the fixes of the API's limits
- **Tests:** `TestReadersOfLargeFramesShareASlowBucket`

**How it shows.** Only a bucket behind 25 Mbit/s has the frames, and 16 readers want 16 MiB each. None is served in a minute. Two readers are.

**Cause.** Since the fix of bug 3007 a proxy admits every reader. Up to 128 reads of blobs share the link, and each passes its deadline. Before that fix, frames of 16 MiB were served at the link's speed, and those of 8 MiB failed like this.

**Why that fix stays.** Without it, two slow readers stop every read, on any link.

**Suggested fix, untried.** Pace the reads of all readers together, and not those of each frame.
