# A paused node said 404 for a saved blob

- **Bug:** 7
- **State:** fixed
- **Found by:** an independent review of the API
- **Tests:** `TestNotFoundWaitsUntilTheNodeHasAllThatWasCommittedBeforeTheRead`, `TestNoNodeIsCurrentWithoutABlockThatAQuorumHadPrecommitted`, `TestOnlyAReadIndexRequestThatBeganAfterARequestServesIt`, `TestAValidatorsHeadCoversItsPrecommit`, `TestNoNumberOfQuestionsCostsTheValidatorsMore`

**How it showed.** A follower whose machine had been paused with both its clocks woke, and said 404 from a block in the middle of its catch-up. It did so after 9 of 65 pauses.

**Cause.** A node took a block for newer than a read if its date was later by the node's own clock. A pause puts the clock behind by just as much as the node lags.

**Fix.** No clock decides any more. A 404, a 410 by hash, a receipt that is looked up and a 403 by the registry wait for an [inquiry](../../docs/reads.md): a quorum signs its heads together with a digest that was drawn after the request came. Followers check those signatures themselves.

**Cost.** Protocol: two new messages. While clients keep asking for what is not there, a validator sends one inquiry a second to every other, and signs and checks up to one head a second for each; a follower checks a quorum of signatures a second. That work was not measured. A follower all of whose sources withhold says 503 until it has replaced one.
