# An empty validator passed for a witness until it saw its own vote

- **Bug:** 12744
- **State:** fixed
- **Found by:** a model that tested the fix of [bug 10904](restored-validators-went-on-with-no-witness.md)
- **Tests:** `TestAnEmptyValidatorIsNoWitness`

**How it showed.** Three validators were restored, and the fourth had only its keys and settings put back. Its first answers ended their wait, and `barge recover` let them replace blocks.

**Cause.** It learned of its lost record only from a commit with its vote, which came after those answers.

**Fix.** A validator that starts with no store and no record writes its note as soon as it is shown any block of its era, and before it answers. A launch has no block, and so needs no more steps.

**Cost.** A validator that has missed the launch counts as restored until it has joined. So if its first start follows a power cut of all, and another of four is down, that now takes an order where `barge resume` did (12747). No fix is safe: its home is byte for byte that of a validator which has voted, and has then been set up again from the launch's files. Any sign of a first start in the home would come back with those.
