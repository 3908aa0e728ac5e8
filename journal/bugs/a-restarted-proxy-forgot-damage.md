# A restarted proxy forgot the damage that it had found

- **Bug:** 2801
- **State:** fixed
- **Found by:** a model that tested the proxy
- **Tests:** `TestDamageIsSavedAlthoughNoBlockComes`

**How it showed.** A read found a damaged frame while the nodes were down. After a restart the gap was no longer listed, and the frame expired.

**Cause.** The progress was written only with a new block.

**Fix.** A worker saves it as soon as a gap appears, and keeps trying if the store fails. A gap that a kill forgets all the same is found by [the check at the start](a-live-backup-of-an-archive-had-a-hidden-hole.md).

**Cost.** A put and a get for each find.
