# `barge recover` went by a pending charter

- **Bug:** 2002
- **State:** fixed
- **Found by:** a model that tested charters, and one that tested the operator's tools
- **Tests:** `TestARecoveryGoesByTheCharterInForce`

**How it showed.** A charter was about to remove a dead validator, and another lost its signing record. `--lost` refused the dead one's name, so the chain stayed halted. With another leaver, it excused a validator that was not named.

**Cause.** The names became indexes of the newest charter, and the voter read them as those of the one in force. A leaver also passed for a follower, in `barge verify` too.

**Fix.** The node looks the names up on its loop, in its replica's charter. The command only checks that a charter which may be in force, or is pending, has them.

**Cost.** None.
