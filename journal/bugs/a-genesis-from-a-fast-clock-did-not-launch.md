# A genesis from a fast clock did not launch until its date

- **Bug:** 12203
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestNoHomeIsBoundToAGenesisFromAFastClock`

**How it showed.** The operator's clock was a day ahead during `barge genesis`. No command said so, and the validators then waited for a day. Their homes were bound to that genesis, so the launch had to be done again with new ones.

**Cause.** The genesis takes the date of the operator's machine, validators sign nothing before it, and nobody compared it with another clock.

**Fix.** `barge genesis` prints the date. `barge join` refuses a genesis that is dated over a minute ahead of its own clock, and leaves the home free for the next.

**Cost.** A machine whose clock shows a date before the launch must correct it before it joins.
