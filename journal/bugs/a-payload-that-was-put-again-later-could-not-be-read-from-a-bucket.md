# A payload that was put again later could not be read from a bucket

- **Bug:** 10404
- **State:** fixed
- **Found by:** a model that tested the proxy
- **Tests:** `TestAPieceLongBeforeItsManifestIsFoundInADistantStore`

**How it showed.** A large frame was put again 800 blocks after its first pieces. With the nodes down and 100 ms to the bucket, eight reads in a row got 503.

**Cause.** A piece is sought one segment at a time, back from its manifest. An attempt has 3.75 s, and each began anew.

**Fix.** The archive remembers how far the search for each piece has come, for up to 4,096 pieces. A later read goes on from there, and one after a success takes a single step.

**Cost.** The first read after a start can still get 503: once for about every 16 segments between piece and manifest, by calculation at 100 ms.
