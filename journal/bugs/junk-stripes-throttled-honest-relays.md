# Junk stripes got honest relays throttled in small regions

- **Bug:** 58
- **State:** fixed
- **Found by:** an independent review of the way from a post to a block
- **Tests:** `TestAnswersAreFreeAndTheSameFramesUnaskedAreNot`

**How it showed.** With three honest validators in each region, liars' junk stripes put up to 28 pairs of honest validators over their budgets.

**Cause.** In a small region a relay may pass on up to 41 stripes for one request, and the request paid for three.

**Fix.** The request names how many stripes a relay may pass on, and earns it the credit for those.

**Cost.** Protocol: one more field in `Want`.
