# Given-up blocks counted as damage

- **Bug:** 7004
- **State:** fixed
- **Found by:** a model that tested orders and charters
- **Tests:** `TestBlocksThatWereGivenUpAreNotCountedAsDamage`

**How it showed.** A proxy started after an order, and reported a sound file of headers as missing or damaged. Nothing was lost.

**Cause.** The check of a start learned of the order before the worker that follows the chain. It took "no block of the chain at this height" for damage.

**Fix.** A height whose stored blocks have all been given up becomes a gap, and is not counted.

**Cost.** None.
