# Validators that recovered together disagreed on passing, and the first block took minutes

- **Bug:** 181
- **State:** partly fixed
- **Found by:** a tester who attacked the fixes of voting
- **Tests:** `TestADeathBetweenTheStartsOfTwoWipedValidatorsDelaysNoRecovery`, `TestALiarThatIsForgetfulToOnlyOneDelaysNoRecovery`
- **Known issue:** When a third of the power recovers together, a liar that does not vote, and tells only some of them that it has lost its record, delays the first block: by 450 s with four validators.

**How it showed.** Two of four validators lost their disks, and a third died between their starts. After `barge recover` the next three blocks took 444 s.

**Cause.** The first still counted the dead validator's answer, so it saw a third that had kept its records, and voted. The second passed in all the usual rounds. Passes of less than a third end no step early, so each round ran to its timeouts.

**Fix.** A validator that does not answer the recovery counts as having lost its record until it answers again. The same case takes 5 s. A liar that gives the two different answers still divides them, and so, by reading, may a death between two recoveries in a larger network. No fix was built for those.

**Cost.** A recovery may pass in rounds in which it could have voted.
