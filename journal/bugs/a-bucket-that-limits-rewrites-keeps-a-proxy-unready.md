# A bucket that limits rewrites keeps a proxy unready

- **Bug:** 2907
- **State:** fixed
- **Found by:** a model that tested assumptions about the environment
- **Tests:** `TestAPutWaitsForABucketThatTakesOneWriteASecondToAKey`

**How it showed.** A mock bucket took one write a second to each key, as Cloudflare R2 and Google Cloud Storage document. 100 of 238 probes of `/readyz` failed. No loss was seen. Neither real service was run.

**Cause.** Each save rewrites `progress.json`, and saves come early at a segment's end. The one retry after a 429 is too soon.

**Fix.** A throttled get or put is repeated for up to 5 s. Saves put the progress at most once a second, and a start looks for blocks beyond it.

**Cost.** At such a bucket a post may wait a second longer, since the newest headers still share a key.
