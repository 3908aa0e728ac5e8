# A peer that refuses to feed has no budget

- **Bug:** 2202
- **State:** fixed
- **Found by:** a model that tested peers
- **Tests:** `TestAPeerThatHasRefusedToFeedIsHeldToItsBudget`

**How it showed.** A follower asks a faulty gateway to feed it. That refuses, and then sends blobs that nobody wants. The follower reads all 105 Mbit/s of them, where the budget would allow 14. The peer is no upstream, so nothing replaces it.

**Cause.** The request makes a peer's rows, blobs and certificates free. Only taking it back or the session's end undoes that, and a refusal leads to neither.

**Fix.** A reply that does not accept ends the exemption, and only another request renews it. That covers mates and neighbours too.

**Cost.** None is known.
