# A start before the restore let validators recover

- **Bug:** 13101
- **State:** fixed
- **Found by:** a model that tested orders and restores
- **Tests:** `TestABlankRecordBeforeTheRestoreAllowsNoRecovery`, `TestARestoreBesideALostRecordMakesTheNoteItsOwn`

**How it showed.** Three of four validators got new machines, whose services started once before `barge restore`. Beside a witness that had missed the last blocks, `barge recover` then replaced a receipt's block, as in [bug 12450](a-witness-that-missed-the-last-blocks-lets-restored-validators-go-on.md).

**Cause.** That start left a blank signing record, which `barge restore` took for one that had survived. So its note was only about the store. If the node had found its loss by itself, that note stayed, and allowed a recovery too.

**Fix.** A validator with the note of `barge restore` counts as restored if its record shows no signature. `barge restore` also makes the note of a found loss its own.

**Cost.** A validator that has never signed counts as restored after a restore of its store alone.
