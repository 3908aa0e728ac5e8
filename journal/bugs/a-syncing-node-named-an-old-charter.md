# A syncing node named an old charter as the one in force

- **Bug:** 981
- **State:** fixed
- **Found by:** the black box, with seed 3003
- **Tests:** `TestANodeThatIsNotLiveNamesNoCharterInForce`, and the black box's G3

**How it showed.** A node on an empty disk knew that it was 175 heights behind. It answered `GET /v1/charter` with 200 and the first charter, although the second had begun. W5 and U2 forbid that. Package `client` was not misled, since it compares the answer's height with the chain's.

**Cause.** The route did not ask whether the node is live, as that of the registry does.

**Fix.** It does now, and says 503 otherwise. Any node still serves the links, which prove themselves.
