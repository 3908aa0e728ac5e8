# The explorer hides that posts are refused

- **Bug:** 3119
- **State:** fixed
- **Found by:** a model that tested the guides as a user
- **Tests:** `TestALiveNodeThatRefusesEveryPostSaysWhy`

**How it showed.** The disks of two of four validators are nearly full, so every post gets 503. The explorer says "live", and "no post here lately", as of a chain that is merely idle.

**Cause.** For a live node its notice shows only the status's `reason`.

**Fix.** The notice of a live node shows `cannot_commit` or `no_room`.
