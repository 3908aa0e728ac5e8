# A call that got no testimony named no reason

- **Bug:** 377
- **State:** fixed
- **Found by:** an independent attack on the fix of [bug 311](a-given-up-block-confirmed-a-post.md), with real processes
- **Tests:** `TestACallThatEndsForWantOfATestimonySaysSo`

**How it showed.** Two of four validators were down, and a client named all four. `barge get` of a place said only `no node gave a good answer: context deadline exceeded`, although naming the live ones would have helped.

**Cause.** A call quotes only attempts that have ended before it. One that waited for a testimony or a majority ended with it.

**Fix.** An attempt notes what it waits for, and the call quotes that. The runbook has the advice too.

**Cost.** None.
