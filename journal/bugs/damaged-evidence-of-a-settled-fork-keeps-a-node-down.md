# Damaged evidence of a settled fork keeps a node down

- **Bug:** 5031
- **State:** open
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestDamageToTheEvidenceOfASettledForkKeepsNoNodeDown`

**How it shows.** A node has seen a fork, has been given the order that settles it, and has started again. If its file of evidence is damaged at any later time, it refuses every start until the operator moves that file away.

**Cause.** `refuseIfForked` reads every such file at each start. Only the content says from which era the fork is, and nothing records that it was settled.

**Suggested fix, untried.** Put the era in the file's name, also for older files at the first start that can read them.
