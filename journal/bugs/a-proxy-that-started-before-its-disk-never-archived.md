# A proxy that started before its disk was mounted never archived again

- **Bug:** 6101
- **State:** fixed
- **Found by:** a model that tested the connectors
- **Tests:** `TestAProxyThatStartsBeforeItsDiskIsMountedMovesToIt`

**How it showed.** The proxy began an archive in the bare mount point, and refused the real one when that appeared. It reported a failure, and went on confirming frames until they expired.

**Cause.** A folder with another mark was never taken.

**Fix.** The proxy moves to a folder that holds an archive, checks all of it, and fetches what it lacks.

**Cost.** None. An empty disk that is mounted late looks like one that has gone, so that still takes a restart.
