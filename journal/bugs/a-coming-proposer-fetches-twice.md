# A coming proposer fetches the same posts twice

- **Bug:** 1064
- **State:** open
- **Found by:** the simulator's bound on work, on seed 5011570
- **Tests:** `TestFetchingInLostRoundsStaysWithinTheBoundOnWork`

**How it shows.** In four rounds of one height, a validator that had no turn yet fetched 40 of 102 blobs twice. It received 1% more than the bound allows.

**Likely cause.** It drops what it has fetched whenever its coming turn changes. We did not confirm that.

**A draft.** A direct test showed that fetched bytes are dropped at a change of turn, though the seed no longer fails. Keeping them until the height is committed passes that test. It was left out, since the simulator's long tests had not finished with it.
