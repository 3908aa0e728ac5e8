# A keeper's disk counted as complete without its twin's attestations

- **Bug:** 7061
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestAKeeperIsCopyingUntilItsTwinHasAnsweredForEveryPage`

**How it showed.** The disks of two twin archives were replaced in turn, each when the runbook allowed it. Both then answered 503 for their old attestations, for good.

**Cause.** The status covered only blobs. The sweep for attestations also gave a page up once the connected peers had answered, and the twin was dialed only while blobs were missing.

**Fix.** A keeper notes the pages for which a twin has not answered, keeps dialing it, and goes back to them. Its status has `copying` until all are answered and on disk. No page waits for a twin, so one that is down delays neither the window's attestations nor a newcomer.

**Cost.** A twin gives 256 attestations a second, so after a year of blocks the next disk must wait at least 34 hours. The line stays while a follower among the contacts is down.
