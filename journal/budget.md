# One budget for each key

2027-01-05

## The problem

A member could make a node work without limit. A few kinds of request had a bucket each, which was applied after decoding, and reconnecting cost nothing.
With 39 of 120 validators flooding and reconnecting, the chain saved 22 of 355 posts. [wire.md](../docs/wire.md#budgets) has the rules that came of this.

The aim was that 39 validators and 96 followers together cost about 50 ms of a core and 30 Mbit in each second, that they cannot make an honest peer wait,
and that a validator which keeps crashing is back within 5 s.

## Options

| Option | Outcome |
|---|---|
| A fixed rate for each key, and a ban of 30 s for reconnecting, as in a draft | A key must be allowed what one honest origin sends, so 39 could each send four times the chain's bytes. The ban shut out honest validators too |
| A small rate for each key, and a shared surplus | By arithmetic, 119 honest validators cost over 70 ms a round, and a chain that makes up time has several rounds a second. No fixed rate is both enough and safe |
| **The same, and earnings for each round** | Chosen. Liars get what honest peers need, at the chain's real pace |
| A queue for the surplus | Not built. A level for each key, in proportion to what it has drawn, gives the same order with no queue |
| Dropping frames that are over the budget | Not built. They would still cross the link. The price of not reading is that a flooder's own rounds fail, as they would if it were mute |

One follower may carry all of the chain's posts, and that cannot be guaranteed to each of 96. So a committed post is refunded, half as much again.
At first credit paid only for frames that came after it, and such a follower was still waiting 30 s into a flood. Now it also pays for the frame that waits, and the follower needs under 20 s.

## What a flood costs

`GOMAXPROCS=1 go test -tags long ./internal/net/p2p -run TestWhatAFloodCostsAValidator -v`, on two cores of a busy 32-core machine, one for the validator's transport and one for the liars.
There is no replica, but every vote is checked. Each figure is one run, in ms of the core in each second. The columns are steps toward the commit that added this page.

| Flood | First version | Fewer wake-ups, sessions charged | Handshakes charged | Only followers' charged (final) |
|---|---|---|---|---|
| Votes | 78 | 34, 38 | | |
| `Want`s | 61 | 30 | | |
| Blobs, at 29 to 30 Mbit/s | 47 | 18 | | |
| Keepalives | 58 | 30 | | |
| Votes, reconnecting | 105 | 76, 69, 76 | 64 | 70 |
| `Want`s, reconnecting | 96 | 73 | | |
| Blobs, reconnecting, at 14 to 17 Mbit/s | 90 | 86 | 91, 86 | 99 |
| Keepalives, reconnecting | 93 | 70 | | |

We had guessed that waiting costs nothing. But waking up for 135 keys four times a second cost about 30 ms, so a key that often waits now sleeps for up to a second.

**With reconnecting the aim is missed.** A session costs about 2.5 ms with all that surrounds it, and 39 validators must be let back in every 3.5 s. Charging them for it was undone:
honest validators that all lose their links again and again in a stall would run up debts, and not be read. The test allows 83 ms for these cases, and blobs with reconnecting failed it.
Leaving the post-quantum part out of the key exchange brought them to 79 ms, and charging a follower for its session as well as its handshake to 65 ms, in one run each on quiet cores.
The test now holds itself to one core, as the command above did. With three it measured 91 ms, the difference being the runtime's use of idle cores.

Handshakes that are broken off are not charged at all, because they cannot be told from replayed knocks. A challenge would tell them apart. It was not built, since strangers
can already cost as much with forged tickets ([peer-port.md](peer-port.md)).
