# Near misses in flags are misread

- **Bug:** 3016
- **State:** fixed
- **Found by:** a model that tested hostile and mistaken input
- **Tests:** `TestANumberIsReadAsItIsMeantOrRefused`, `TestABucketsURLThatLacksASlashIsNoFolder`

**How it showed.** `--block-bytes 1,5MiB` gives 15 MiB, and `--max-blobs 0100` gives 64. With `--archive s3:/blobs/archive` a proxy is ready, and writes to a local folder named `s3:`.

**Cause.** The parser of sizes drops commas, that of flags reads octal, and `objects.Open` looks only for `://`.

**Fix.** Every flag that takes a whole number reads base 10, one parser of sizes refuses a comma, and whatever begins with `s3:` is a bucket's URL.

**Cost.** Numbers such as `0x10` and `1_000` are refused.
