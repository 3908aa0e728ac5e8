# A retired quorum testified to a client that knew better

- **Bug:** 760
- **State:** fixed
- **Found by:** a review of the charters against their design
- **Tests:** `TestAQuorumThatIsKnownToHaveRetiredTestifiesToNothing`

**How it showed.** The validators had been replaced twice, and a client had both charters. The first validators signed one of their old blocks anew with the present date, and testified that the chain ended there. `Latest` returned block 63 of 133.

**Cause.** A testimony was checked by the charter of the height after its block, however long ago that had ended.

**Fix.** It is refused if a later charter is known to have begun, by a commit of its own or by the announcement of its successor.

**Cost.** An honest testimony that is under way at a boundary may be refused, and the client asks again. Bug [761](a-checkpoint-does-not-show-that-its-charter-began.md) is what is left.
