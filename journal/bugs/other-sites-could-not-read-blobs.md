# Other sites' pages could not read blobs

- **Bug:** 572
- **State:** fixed
- **Found by:** a trial as an operator
- **Tests:** `TestOtherSitesMayReadAndNotPost`, `TestAnotherSitesPageCanReadAndCannotPost`

**How it showed.** Chromium blocked a `fetch` of a blob from a page of another origin.

**Cause.** No answer had a CORS header.

**Fix.** Every read and its refusal allow any origin, and so does a preflight for a read. Posts from other origins are still refused.

**Cost.** A page can read from a node on its visitor's own machine or network. Reads need no token, and `/v1/peers` shows such a page no address.

**Checked.** A model-written second reading posted to a real node from another origin, which was refused, as was the preflight. The test fails without the fix.
