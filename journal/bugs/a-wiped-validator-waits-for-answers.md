# One cut link or one liar keeps a wiped validator out

- **Bug:** 109
- **State:** fixed
- **Found by:** a tester of the core, and a tester who attacked the fixes of voting
- **Tests:** `TestAWipedValidatorRejoinsBesideALiarThatIsUnsure`, `TestAWipedValidatorRejoinsDespiteACutLink`, `TestALiarThatAsksForEchoesCrowdsOutNobody`, `TestTheEchoOfAnEarlierStartSetsNoFloor`

**How it showed.** Of four validators one was wiped while its link to another was cut. It followed the chain far past its floor and never voted, and the next failure halted the chain. A liar that votes but calls itself unsure does the same.

**Cause.** Since [it is no longer its own witness](a-wiped-validator-was-its-own-witness.md), only direct answers of a quorum of the others end a known loss. Commits do not, since nothing shows that one was made after the start.

**Fix.** While it waits, the validator asks the proposers to put its fresh nonce into a header. A committed block with that **echo** was made after its start, and sets its floor as a quorum of answers does.
A liar that the quorum needs can still refuse to vote for such blocks. It then fails every honest proposer's round, as it could by being silent: beside a validator that is down, that is one fault too many.

A block's date would have done without a new field, but agreement would then rest on a clock. Relayed answers would not help against a liar. Nor is a new vote in a commit enough: a liar can have a slow validator add one to an old block.

**Cost.** A header can have 8 more bytes, and a block's JSON then has `echo`, without which an older client cannot verify that block. `Recall` has one more field. While it waits, the validator asks all others again at each height.
Liars that ask for echoes too can make it wait for as many honest blocks as there are liars, on average.
