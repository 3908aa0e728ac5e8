# Nitro's URL may not end with a slash

- **Bug:** 3301
- **State:** open
- **Found by:** a model that wrote none of the code
- **Tests:** `TestNitrosURLMayEndWithASlash`

**How it shows.** A rollup is given its provider's URL with a slash at the end. Every call then gets 400, "There is no route POST /nitro/demo/". The same call without the slash is served.

**Cause.** The route's pattern matches only the path without it.

**Suggested fix, untried.** Serve the connectors' routes with and without a last slash.
