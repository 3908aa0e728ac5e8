# A forged count of hops hid a ring

- **Bug:** 296
- **State:** fixed
- **Found by:** a tester who attacked the fix of bug 268
- **Tests:** `TestARingFindsItselfWhateverHopsALiarHasClaimed`

**How it showed.** In a scripted test, a ring of twelve followers was given heartbeats that claimed two billion hops. All took posts for 20 s without a validator. Nobody has shown that a liar can get such a ring to form.

**Cause.** The far key of a hearsay is renewed when the count of hops has doubled, and the count was the upstream's word.

**Fix.** The count wraps at 256, so a forged key is gone after 128 hops at most.

**Cost.** A ring of more than 128 followers may not find itself by its hearsay. It ends with the next block, or else its members say 503 after the 20 s without one. At 50 ms a hop it took over 6 s before.
