# Posts that waited for the archive kept it behind

- **Bug:** 4020
- **State:** fixed
- **Found by:** a model that wrote the tests of open bugs, before the change was released
- **Tests:** `TestAnArchiveKeepsUpWithPostsInEveryBlock`

**How it showed.** With five puts a second and a bucket that took 60 ms a request, the archive was at height 64 when the chain was at 201. Blobs expired unarchived.
A model that tested the proxy found it too, with three puts a second, 100 ms a request and a retention of 30 s. The archive took 1.6 blocks a second while the chain made 3.2, and 182 of 291 confirmed frames were lost. A lone batcher, beside a namespace that kept the chain at five blocks a second, lost 47 of 61. `18e90a58` lost none in either.

**Cause.** The first fix of [bug 4201](a-proxy-loses-the-last-frames-that-it-confirmed.md) saved at once any batch that began at or below a waiting post's height. In an archive that lags, that is every single block.

**Fix.** A batch is saved early only when it has reached that height. The tester then lost no frame in either load, nor in the second at 500 ms a request.

**Cost.** None.
