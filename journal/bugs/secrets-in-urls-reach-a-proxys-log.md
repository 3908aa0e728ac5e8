# Secrets in URLs reach a proxy's log

- **Bug:** 3009
- **State:** fixed
- **Found by:** a model that tested the programs
- **Tests:** `TestNoSecretInAURLIsPrinted`, `TestNoErrorQuotesTheSecretsOfAURL`

**How it showed.** With `endpoint=http://ID:SECRET@HOST`, the bucket's key was in the first line of the log. With `--node http://TOKEN@HOST`, the token was logged when the node failed. `barge status` and `barge post` printed it too.

**Cause.** Only the bucket's outer URL is checked for a user, and the flag is logged as it was given. Go masks only a password in its errors.

**Fix.** The client moves a URL's credentials into a header before it makes a request, so no error has them. A malformed URL is quoted without its credentials and query. A bucket's endpoint may have neither.

**Cost.** None. The endpoint's credentials were never used.
