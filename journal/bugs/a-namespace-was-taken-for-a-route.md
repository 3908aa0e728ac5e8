# A namespace was taken for a route

- **Bug:** 13206
- **State:** fixed
- **Found by:** a model that tested the guards against bad input, by reading
- **Tests:** `TestANamespaceThatIsNamedLikeARouteMarksNoPost`

**How it showed.** Only in its test. A post to `/nitro/records?epoch=1&number=1`, whose namespace is called `records`, counted as a record that is due. It could so use its token's second share of the node's memory. One to `/nitro/pieces` used the third.

**Cause.** A post's mark went by the last part of its path.

**Fix.** Only paths under `/v1/` have marks.

**Cost.** None.
