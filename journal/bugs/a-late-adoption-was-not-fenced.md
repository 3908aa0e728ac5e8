# A statement that was adopted after a recovery did not fence its round

- **Bug:** 151
- **State:** fixed
- **Found by:** a tester who attacked the fixes of recovery
- **Tests:** `TestAStatementThatIsAdoptedAfterARecoveryFencesItsRound`, `TestAStatementThatTurnsUpAfterARecoveryIsFollowedByAPass`

**How it showed.** Two validators of four were wiped and recovered. A survivor that remembered a statement of round 2 returned just afterwards. One of the two adopted it, went on from there, and prevoted a second time in that round. Nobody lied.

**Cause.** A validator passes as far as its adopted statements reach, since it may have signed more than anybody saw. That reach was taken at the recovery and at a start, and not when a statement turned up later.

**Fix.** It is taken again whenever an adoption changes the record.

**Cost.** A round or two for each such statement, if the quorum needs that validator.
