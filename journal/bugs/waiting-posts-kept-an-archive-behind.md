# Posts that waited for the archive kept it behind

- **Bug:** 4020
- **State:** fixed
- **Found by:** a model that wrote the tests of open bugs, before the change was released
- **Tests:** `TestAnArchiveKeepsUpWithPostsInEveryBlock`

**How it showed.** With five puts a second and a bucket that took 60 ms a request, the archive was at height 64 when the chain was at 201. Blobs expired unarchived.

**Cause.** The first fix of [bug 4201](a-proxy-loses-the-last-frames-that-it-confirmed.md) saved at once any batch that began at or below a waiting post's height. In an archive that lags, that is every single block.

**Fix.** A batch is saved early only when it has reached that height.

**Cost.** None.
