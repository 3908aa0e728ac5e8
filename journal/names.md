# Which words get the field's names?

2027-01-08

A review of `b930fe78` found a private language: a glossary of 118 entries, and three meanings each for "share" and "witness". Entries of this journal keep the words of their day, so this table also translates them.

| Before | Now |
|---|---|
| standby | gateway |
| origin | ingress validator |
| inquiry | read-index request |
| lapse | loss notice |
| recall, recollection | recovery request, recovery response |
| rebase | fast-forward |
| mend | repair |
| visit | probe |
| fast (going unfed) | feed pause |
| hearsay; a follower's witness | route; next hop |
| waver | be losing the quorum |
| the store's witness | sequence marker |
| the signer's witnesses | observations |
| doubt (of a peer) | distrust |
| liar | Byzantine node. The tests and `internal/lab` keep the short word |

**Where the review's name lost.** It proposed "checkpoint sync" for a rebase, but a checkpoint is now the file from which a client learns the charters. "Parent" for an upstream would collide with a block's parent, and "proposal" for a seal with `chain.Proposal`.

**Kept, because users rely on them:** testimony, era, order, seal, ticket, upstream, slowness, share and a header's doubt. Each is in a route, a JSON field, a command, a metric or the Go API. So is the event `rebased`. A loss notice is still signed for the purpose `lapse`, so no signature or frame changed.

A script renamed identifiers and comments token by token, for each word only in the packages where it has that meaning. It renamed 174 tests too, and changed nothing else in them. Verbs went wrong ("it loss notices at height 3"), and were rewritten one by one.
