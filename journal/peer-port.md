# The peer port: telling members from strangers by their first packet

2027-01-05

## The problems

An independent review found three faults in how a node admits its peers.

1. **Silent sockets kept members out.** All callers waited in one line for 128 places, and a holder was evicted after a second. One address with
   1,400 sockets made that line longer than a dialer's patience of 8 s. Running sessions went on, so nothing showed until validators restarted.
2. **A clock that was two hours ahead at the start cut a node off for two hours.** libp2p dates a certificate when it is made, and peers check the dates.
3. **Names and the log.** A stranger could finish TLS with any key and send a "refusal", whose text was logged. A ticket could bear a validator's name or
   another follower's, and the operator made each follower's private key.

The long runs missed all of it. The simulator has no sockets or certificates, and the test with idle sockets opened exactly 128, once, so the line behind them was empty.

## What we chose

A member proves itself in its first packet, the *knock*, with a MAC under the Diffie-Hellman secret of the two nodes' keys.
Connections then pass through stages that evict from the heaviest group and never make the accept loop wait. [docs/wire.md](../internal/net/p2p/doc.go) has the format and the bounds.

These were reasoned about, and not built:

| Option | Why not |
|---|---|
| More places, or a shorter grace | It only raises the number of sockets that a stranger needs |
| Sharing by address alone | It does nothing for a member behind the strangers' NAT, and each stranger still costs a TLS handshake |
| Places kept for the validators' known addresses | Addresses change, and the address that a node calls from need not be the one that it listens on |
| A challenge from the acceptor | It stops replays, but every member would be anonymous for a round trip, in which strangers at its address can evict it |
| A time in the knock, against replays | Sessions would depend on the wall clock again |
| A signed knock | Every forged knock in a validator's name would cost a signature check, and validators would queue behind them |

libp2p's handshake checks the dates itself, and we used nothing else of libp2p's networking. Go's TLS with a pinned key is some twenty lines, and took 16 modules out of `go.mod`.

## A wrong guess

A ticket that is new to a node does cost a signature check. We first allowed 1,000 of those a second. With 1,400 sockets forging tickets from the
follower's own address, each back after 100 ms, a new follower did not get in for 30 s. A check costs 26 µs, and the connection that brought it 72 µs at its two ends, so
the limit saved little. At 10,000 a second the same test lets the follower in within 0.1 s. A faster forger at the same address still lowers its chances.

## What it gained

Amid strangers from 64 addresses, a restarted validator had not voted after 20 s in three runs of three. It now voted within 1.9 s in 21 restarts of 21.
The review's own attack, 1,400 silent sockets at each of seven validators, had halted the chain; its restarts now take 0.9 s against 0.7 s without it.
[The record of past runs](past-runs.md#amid-strangers) has every run, and the wait of posts, which was 0.7 to 3 s longer than without strangers in six runs on an overloaded machine, and at most 0.2 s longer in six later runs on a quiet one.

Our first attack on the API mixed all its tactics, and in a short run `d4fbc82` saved every post without a retry. A node is locked out only when all its
places are held in the one way that it cannot evict, so the strangers now also try each tactic alone.

The API shares its connections by the same rule, in `internal/node/api/fair`. The two were written at the same time and are not yet one package: the
peer port also needs turns at a fixed rate, and an eviction that spares handshakes under way.

## Siblings

- **Followers against validators.** A ticket's holder could have filled the handshakes just as a stranger did. Followers and validators now have separate stages, shared by key.
- **A stranger can also be the one who is called**, since any peer may name any address and key as a place to be fed. So a refusal is logged only in this node's words,
  TLS's errors are replaced, and a peer that cannot be reached is logged by its key unless it is a validator.
- **Failed handshakes filled the log at the debug level.** They are now limited like warnings. At the API they also quoted the client, and are no longer logged.
- **Other clocks.** Every timeout, ban and pause in `internal/net/p2p` is on the monotonic clock.
- **Names.** `barge ticket` keeps a record of names, every node refuses a ticket with a validator's name, and none admits two followers with one name at once.
  Two followers can still have one name at different nodes if the operator discards that record. Routing goes by key, never by name.
  A follower also showed its upstream under the name that some peer had given when pointing to it. It now shows the name from the handshake.
