# A bucket that limits rewrites keeps a proxy unready

- **Bug:** 2907
- **State:** open
- **Found by:** a model that tested assumptions about the environment
- **Tests:** `TestAPutWaitsForABucketThatTakesOneWriteASecondToAKey`

**How it shows.** A mock bucket took one write a second to each key, as Cloudflare R2 and Google Cloud Storage document. 100 of 238 probes of `/readyz` failed. No loss was seen. Neither real service was run.

**Cause.** Each save rewrites `progress.json`, and saves come early at a segment's end. The one retry after a 429 is too soon.

**Suggested fix, untried.** Wait out a 429, which the test asks for, and keep the writes of one key a second apart.
