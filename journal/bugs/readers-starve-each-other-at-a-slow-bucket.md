# Readers starve each other at a slow bucket

- **Bug:** 6762
- **State:** fixed
- **Found by:** a model that tested the fixes of the API's limits
- **Tests:** `TestReadersOfLargeFramesShareASlowBucket`, `TestThePaceOfReadsNeitherSlowsADistantStoreNorWaitsForOneThatHangs`

**How it shows.** Only a bucket behind 25 Mbit/s has the frames, and 16 readers want 16 MiB each. None is served in a minute. Two readers are.

**Cause.** Since the fix of bug 3007 a proxy admits every reader. Up to 128 reads of blobs share the link, and each passes its deadline. Before that fix, frames of 16 MiB were served at the link's speed, and those of 8 MiB failed like this.

**Why that fix stays.** Without it, two slow readers stop every read, on any link.

**Fix.** All readers share one pace. As many bytes may be on their way from the store as have arrived in the last 1.5 s, and at least eight blobs. Callers take turns fairly. A read's deadline does not run while it waits and the store delivers to others.

**Cost.** A store that takes over 1.5 s for every request gives eight full blobs at a time to all readers together. Each reader had at least four before.
