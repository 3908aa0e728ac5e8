# A late Byzantine proposer got another turn as a stand-in

- **Bug:** 1161
- **State:** fixed
- **Found by:** the saved attack `lock-as-the-round-ends` among 120 validators
- **Tests:** `TestAProposerStandsInOnlyOnceALaterOneCouldHaveComplained`, `TestSavedAttacksAmong120`

**How it showed.** Liars built four of eight blocks with three turns.

**Cause.** One liar's block was late, and another built its child and blamed nobody. The first was then the newest candidate to stand in, and no later proposer could yet have complained of it.

**Fix.** A stand-in needs at least one judge. Three liars in a row can still do the same, within the bound that `rota.go` states.
