# Near misses in flags are misread

- **Bug:** 3016
- **State:** open
- **Found by:** a model that tested hostile and mistaken input
- **Tests:** `TestANumberIsReadAsItIsMeantOrRefused`, `TestABucketsURLThatLacksASlashIsNoFolder`

**How it shows.** `--block-bytes 1,5MiB` gives 15 MiB, and `--max-blobs 0100` gives 64. With `--archive s3:/blobs/archive` a proxy is ready, and writes to a local folder named `s3:`.

**Cause.** The parser of sizes drops commas, that of flags reads octal, and `objects.Open` looks only for `://`.

**Suggested fix, untried.** Refuse a comma, read base 10, and take whatever begins with `s3:` for a URL.
