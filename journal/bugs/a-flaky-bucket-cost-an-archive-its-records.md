# A flaky bucket cost an archive its records

- **Bug:** 10401
- **State:** fixed
- **Found by:** a model that tested the proxy
- **Tests:** `TestSectionsThatWereNotSavedAreFetchedWhileTheNodesHaveThem`

**How it showed.** For 40 s a bucket failed half of all puts. The proxy then reported no gap, but once they had expired, 3 to 23 of about 120 confirmed records got 503 for good. A stall during a fill did the same.

**Cause.** A gap's blobs got into packs, and the put of its headers failed. The worker that fetches expired headers then stored traces for them, the check found the blobs by those, and the heights counted as held. So nothing fetched their sections, and only a section has a record's epoch and number.

**Fix.** A height is held only if its block proves the namespace's list of blobs, with their marks. Any other is a gap, and is fetched while a node has it. Meanwhile its records are read from the nodes. [What a proxy holds](../what-a-proxy-holds.md) has the design.

**Cost.** In an archive of an earlier release, a height that had been mended by traces becomes a gap if its block also has another namespace's blobs. It still serves pointers and Celestia's reads.
