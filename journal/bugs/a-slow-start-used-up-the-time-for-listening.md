# A slow start used up the time for listening

- **Bug:** 2113
- **State:** fixed
- **Found by:** a model that tested the signing record
- **Tests:** `TestASlowDiskTakesNothingFromTheTimeForListening`

**How it showed.** A restored validator took 1.5 s to open its record. It then voted at once, and forked from a follower that could reach it all along.

**Cause.** The 1.2 s began before the disk was read, while no peer can be heard. So did the 15 s after a new order.

**Fix.** Both begin when the replica has read its disk. The validator also overlooked a charter that was announced above its tip, which the fix of bug 2001 covers.

**Cost.** The first vote comes later by the time that the disk took.
