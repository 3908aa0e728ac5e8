# Endorsements of an order

## The problem

The verifier knew an order only by the operator's signature, and the validators' part only by an era's number in an attestation. So it could not leave a void charter whose operator's key was lost ([bug 1105](bugs/a-void-charter-with-a-lost-key-binds-the-contract.md)), and could not tell two orders of one number apart ([bug 7523](bugs/a-shown-era-opens-a-charters-last-blocks.md)).

## The decision

Each member signs the order's hash with its BLS key, for the charter to which the order returns and for each charter that the era waits for. A quorum's sum is an endorsement. No header or claim changes, so it needs no new version, and a verifier that is deployed already goes on as before.

| Question | Chosen | Rejected, on paper |
|---|---|---|
| Where is the order named? | In a signature of its own | In every attestation. Deployed verifiers would refuse those, and a void charter attests nothing more |
| Who collects? | Every node asks its peers in turn, and verifies each signature once | A proposer, as for blocks: the signers are followers by then, and the era may have no block. A command that asks each validator: their APIs are private |
| When? | At once, and the sum is kept for good | On demand. The verifier may be updated after the next order, or after the keys are erased |
| How does a signer leave the old era? | It stores the order as `endorsed-ERA.json`, and goes by the latest such file even without `order.json`. A remote signer first passes the order to the part that signs votes | The signing record, which a follower does not open. Rewriting `order.json` could undo the operator's copy of a later one |

A node takes only endorsements of orders that it knows, since retired keys could sign any number of others. So a node that joins later does not copy those of an earlier unsigned order. The nodes that went by that order keep them.

A validator has many followers, and would rarely ask the one that has a signature. So a node that still lacks signatures answers a question with a question. Our first version also tried its own signer only when it asked, and told nobody of a finished sum. On a busy machine the test with real processes then gave up waiting for a signer that had come back. A node now tries its signer at each step, and asks all peers once it has a sum.

## Costs

With 120 validators `endorse` takes 323,000 gas. The deployment takes 7.5 million, where the manual had 7.1, and `obey` 893,000, where it had 860,000. A chain without an order sends nothing. After one, each new session carries a question and a short answer. While a quorum is missing, a node asks one peer at each step, and after 32 steps without news ever more rarely.

A machine that is restored from before its endorsement has forgotten it, like its order.
