# Nodes that move, and keys that run twice

## The problem

At `b930fe78`, four validators that moved to new addresses one after another stalled the chain. Each mover still dialed out, so the first move looked fine. Two movers never met.
And a copy of a running validator kept voting beside it: each came back six or seven times in 45 s, and the original blamed its own disk.

## Addresses

| Option | Verdict |
|---|---|
| In the charter | A move would need a quorum, and a stalled chain could not be mended by one |
| Only what a peer says in its own sessions | It mends the four movers. It does not reach a follower, or a validator that was down during the move |
| Flood each new address | At a launch every node would get 120 addresses from each of 119 peers |
| The whole list in every session | 18 KB for each of 14,000 sessions at a launch, and for each of a follower's tours |
| **Its own in every session, and a digest to one peer a second** | Chosen. A quiet network sends one small frame a second for each node |

A node sends one list a second at most, so no crowd of askers costs it more.

The signed address takes turns with the configured one, and does not replace it. An operator may have listed a private address on purpose.
The sequence number is the date, so it outlasts a lost disk. A node that is shown a higher one for its own key signs above that, so no wrong clock pins an address.

Validators that have all moved, and then all replace their network keys at one boundary, would know no address for any new key. So a new key is dialed where the same name's last key was.

## A key that runs twice

A peer's word must never stop a node, so the proof is the other process's signature on something fresh.

| Option | Verdict |
|---|---|
| The newcomer dials its old address | It misses a copy that it cannot reach, and it may not know that address |
| Peers keep the old session, and refuse the new | A machine that has lost power leaves a session that looks alive for 5 s, so each such restart would wait |
| The later wall clock stops | A machine that is restored with an old clock would stop the original |
| **Peers show each process the other's last presence, and the younger stops** | Chosen. It needs three changes of session at one peer, and nothing in the handshake |

Ages are compared with the delay against stopping, so two that began within a round trip would both run on. One of them then adds a minute to its age. Ages only grow, so both can never stop.
A proof lasts 30 s. Without that limit a liar could keep one back, and stop the copy long after the original had gone.

A copy can sign in the moment before it stops, so a key that runs twice is still in the fault model. [A signer](remote-signer.md) closes that.
