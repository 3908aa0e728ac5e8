# The verifier accepts given-up blocks until it gets the order

- **Bug:** 5016
- **State:** partly fixed
- **Found by:** a model that read the documents and the journal
- **Tests:** `TestTheVerifierRefusesAGivenUpBlockBeforeItGetsTheOrder`, `TestTheVerifierAcceptsNoOlderBlockOnceItKnowsThatItLacksAnOrder`, `TestOnlyTheNewestQuorumSuspendsTheVerifier`

**How it shows.** Between an order and the call of `obey`, a proof of a block that was given up still verifies.

**Cause.** A contract knows only what it is sent.

**Fix.** It went on accepting them even when a later order or a hand-over showed that it lacked an order, where `Orders.Fate` says "unknown". It now says `LacksOrder` then. Anybody can bring that about with `showEra` and any attestation of the new era, so an unsigned order or an absent operator no longer keeps the gap open.

**Cost.** Kept blocks wait too, until the order is given.

**Why the rest has no fix.** Until one of those calls it has had the same transactions as on a chain without the order, where it must accept the proof. So the manual now has the operator call `obey` before giving the order to any node, and `barge order` says so.

**Why the command cannot insist.** Anybody may deploy a verifier, and nothing on Barge's chain names one. To check the call it would need a list of them and an Ethereum client. A flag that says "done" checks nothing, and to make an era wait for Ethereum would halt every rollup for one that is gone.

**Weighed, and not built.** The contract could demand a recent attestation with each proof, and a new era could wait for longer than that lasts, as it does for testimonies. A transaction can take many minutes to be included, so each order would stall the chain for as long. And no proof would verify during a stall, so a rollup could lose a dispute because Barge is down. Deployed contracts would gain nothing.

**Checked.** When `judge` passes over a lacking order again, `TestTheVerifierAcceptsNoOlderBlockOnceItKnowsThatItLacksAnOrder` fails in all three cases. `TestOnlyTheNewestQuorumSuspendsTheVerifier` passes then, since it guards against too much: it fails if any charter's quorum can suspend the verifier.
