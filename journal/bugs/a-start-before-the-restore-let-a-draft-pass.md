# A start before the restore let a draft pass for an order

- **Bug:** 13353
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestABlankRecordFromBeforeTheRestoreLetsNoDraftPass`

**How it showed.** Each new machine's service started once before `barge restore`. The validators then took an unfinished draft, and its era ran beside a later charter's validators.

**Cause.** That start left a blank signing record, so the note was only about the store. The check of drafts asked only whether a record exists.

**Fix.** After `barge restore` it asks for a record with a lock, as every used one has.
