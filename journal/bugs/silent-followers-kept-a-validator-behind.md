# Silent followers kept a validator from catching up

- **Bug:** 22
- **State:** fixed
- **Found by:** an independent review of storage and catching up
- **Tests:** `TestNoCrowdOfLiarsKeepsANodeFromItsHonestPeers`, `TestNoCrowdOfLiarsHoldsUpAFastForward`, `TestNoCrowdOfSilentPeersHoldsUpARepair`, `TestAnArchiveFindsTheOneFollowerThatHasItsBlocks`

**How it showed.** 31 followers claimed every block and answered no request. A validator that had been paused never asked an honest peer, and with one more down the chain stopped.

**Cause.** A node asked the cheapest peer that was not benched, and the cost comes from the region that a peer names. The first liar was off the bench before the last had been tried.

**Fix.** A node counts the time that it loses to late, short, false or missing replies. Beyond a fifth of its time it stops going by claims: it asks the peers that have delivered since, and finds those by lot among the validators (`catchup/choice.go`). A repair that has missed twice is also asked of a validator by lot. The tests have 96 lying followers and 39 lying validators, near or far, with eight tactics.

**Cost.** A node that is wary, as one on a slow link also is, fetches from validators in any region and not from followers nearby. Not measured. An archive whose only source is one follower among silent ones still needs 2 s for each of those, once.
