# One cut link or one liar keeps a wiped validator out

- **Bug:** 109
- **State:** open
- **Found by:** a tester of the core, and a tester who attacked the fixes of voting
- **Tests:** `TestAWipedValidatorRejoinsBesideALiarThatIsUnsure`
- **Known issue:** A validator that lost its disk does not vote until a quorum of the others has answered it directly. If none can be spared, one cut link or one liar that votes but does not answer keeps it out, and the next failure halts the chain until the link is back or the operator runs `barge recover`.

**How it showed.** Of four validators one was wiped while its link to another was cut. It followed the chain far past its floor and never voted, and the next failure halted the chain. A liar that votes but calls itself unsure does the same.

**Cause.** Since [it is no longer its own witness](a-wiped-validator-was-its-own-witness.md), only direct answers of a quorum of the others end a known loss. Commits do not, since nothing shows that one was made after the start.

**Fix.** None yet. A block's date would show that, but agreement would then rest on the validator's clock. What is left to try is a block that carries its fresh nonce, and relayed answers. We keep the earlier fix, since a fork is worse.

**Cost.** None.
