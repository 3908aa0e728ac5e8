# A draft in force locked a restored validator out

- **Bug:** 13112
- **State:** fixed
- **Found by:** a model that tested orders and restores
- **Tests:** `TestTheCommandsThatARestoredValidatorPrintsFinishADraftInForce`

**How it showed.** A chain had run for two hours under an unfinished draft. A validator that was restored without its store refused that draft, and the command that it printed refused it too, as too old.

**Cause.** The error of [bug 12746](the-help-had-a-draft-used-as-an-order.md) was written for an era that has yet to begin.

**Fix.** The error now also has the command with `--in-force`, whose result can be finished at any age and keeps its era. The test runs the commands that it finds in the error.

**Not chosen.** Printing a large `--max-age` would also pass a stale draft that is not in force.

**Cost.** Such a validator still needs its operator, since it cannot tell at its start that the era has begun. A finished order avoids that.

**Weighed again, and not built.** It could start, and sign nothing until it has seen a block of the era, as under a partial order. But that start creates the signing record whose absence is the only sign of an emptied home, so the next start would take the draft. And a validator endorses its order as soon as it runs.
