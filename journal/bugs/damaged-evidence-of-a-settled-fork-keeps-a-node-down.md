# Damaged evidence of a settled fork keeps a node down

- **Bug:** 5031
- **State:** fixed
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestDamageToTheEvidenceOfASettledForkKeepsNoNodeDown`

**How it showed.** A node has seen a fork, has been given the order that settles it, and has started again. If its file of evidence is damaged at any later time, it refuses every start until the operator moves that file away.

**Cause.** `refuseIfForked` reads every such file at each start. Only the content says from which era the fork is, and nothing records that it was settled.

**Fix.** The first start under an order that settles a fork renames its file to `fork-HEIGHT-settled-by-ERA.json`. A node that has that order, or a later one, needs only the name. The evidence of a later fork at the same height no longer overwrites it either.
Putting the era in the name from the start would have changed the file that the manual tells operators to copy.

**Cost.** A file that is damaged before that start must still be moved away, since nothing shows which order settles it.
