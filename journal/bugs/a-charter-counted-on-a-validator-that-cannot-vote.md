# A charter counted on a validator that cannot vote, and halted the chain

- **Bug:** 6051
- **State:** fixed
- **Found by:** a model that tested wrong clocks
- **Tests:** `TestNoCharterCountsOnAValidatorThatCannotVote`, `TestANewcomerThatCouldNotVoteIsNotReady`, `TestAHeaderDoesNotListAsHeardAValidatorThatOnlyPasses`

**How it showed.** One validator of four had its clock a minute off, and the operator removed another. The change was accepted, and the chain halted at the boundary until that clock was corrected.

**Cause.** A change is judged by whom the last three headers list as heard, and proposers listed whoever had signed anything. A validator with a wrong clock signs nil prevotes, and precommits whatever has a polka. One that waits after a start signs passes. A newcomer showed its readiness whatever its clock said.

**Fix.** A validator compares itself with each commit. If its clock or its store kept it from prevoting for three in a row, or for the first after its start, its heartbeat says that it abstains. Proposers list neither such a validator nor one whose last statement is a pass. One that lacks its signer or catches up signs nothing, and was never listed. A newcomer is ready only while new blocks are dated as its clock expects. No rule of validity has changed, and older nodes skip the new field.

**Rejected.** Certificates list a wrong clock like any other. Watching for nil prevotes would miss a clock that is a few seconds behind: that validator holds its prevote back, and then follows the polka.

**Cost.** Such a validator loses its turns, and sends each other one a heartbeat every eight heights. The guard is whole only once all validators run this release. A newcomer cannot tell a clock that is ahead from blocks that come late, so it allows up to four seconds beyond the bound, and a full block's time to spread. A quorum that needs such a clock commits only in later rounds. No guard covers a fault that begins after the announcement, or after a newcomer has shown its readiness.
