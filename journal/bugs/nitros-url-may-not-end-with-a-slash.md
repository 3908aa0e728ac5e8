# Nitro's URL may not end with a slash

- **Bug:** 3301
- **State:** fixed
- **Found by:** a model that wrote none of the code
- **Tests:** `TestNitrosURLMayEndWithASlash`

**How it showed.** A rollup is given its provider's URL with a slash at the end. Every call then gets 400, "There is no route POST /nitro/demo/". The same call without the slash is served.

**Cause.** The route's pattern matches only the path without it.

**Fix.** Nitro's and Celestia's routes are served with and without a last slash. A proxy also takes Alt-DA's doubled slash, as a node does.
