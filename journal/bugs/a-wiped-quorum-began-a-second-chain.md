# A wiped quorum began a second chain on the first day

- **Bug:** 3207
- **State:** fixed
- **Found by:** a model that tested the known issues
- **Tests:** `TestMachinesThatAreRebuiltOnTheFirstDayForkNothing`, `TestALaunchWaitsForEveryValidatorOrTheOperator`

**How it showed.** Three validators of four came back on empty machines while the fourth was paused. They committed other blocks, and a saved blob got 404.

**Cause.** Within a day of the genesis, a quorum that knew of no block took that for a launch. The fault model excused it.

**Fix.** The exception is gone. A launch is a start like any other that is not proved.

**Cost.** A launch needs every validator, or `barge resume`. Before, a quorum was enough on the first day.
