# A bucket that throttled gave false gaps

- **Bug:** 6351
- **State:** fixed
- **Found by:** a model that fixed the proxy
- **Tests:** `TestAStoreThatThrottlesGivesNoGap`, `TestAThrottledGetSaysNothingOfItsObject`

**How it showed.** In a test, a sound blob counted as damaged.

**Cause.** Two refusals around a good read of the progress were taken for the object's own fault.

**Fix.** A 429, a status above 500 and a network's error say nothing of the object.

**Cost.** None.
