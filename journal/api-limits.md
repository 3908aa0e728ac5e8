# Dividing the API among strangers

2027-01-05

## The problem

Each kind of request had a bound of its own, filled first come, first served. That bounded memory, but an independent review showed that it also told a stranger what to fill.
Four connections that declared a body and never sent it blocked `/metrics`, two addresses blocked reads, four took every stream of events, and 64 locked out token holders.
A list of 1,000 receipts counted as one read, so one address could keep two cores busy: posts went from 1.2 to 4.0 s and reads from 4 ms to 2.1 s.

The long runs missed it because test networks turn the limits for one address off, and their floods were of silent connections, which the node already evicted.
One test even required that a hog get the next client refused: it checked that a bound held, and not who suffered.

## The options

| Option | Result |
|---|---|
| A limit for each address on each route | Not built. 64 addresses times any useful limit exceeds the bound, and every new route needs another |
| A fixed reserve for tokens | Not built. A new connection has shown no token, so it needs a rule for strangers anyway |
| A price list for routes | Not built. It is wrong on a slow disk or with large blocks |
| One rule: whoever has the most gives way | Chosen. Package `fair` applies it to what is held by eviction, and to the processor by turns that are charged by their measured length |

Clients form a tree: token holders and strangers, then networks, addresses and purposes. [api.md](../docs/api.md#limits) states the shares that follow. The bounds on waiting reads,
streams and scrapes went, and so did `api.connections_per_client`: at a shared address it refused the token holder's new connection and kept the stranger's old ones.
A client over its limit is made to wait rather than refused at once, because a refusal costs nearly as much as a small answer and invites the next request.

## Measurements

Four validators and a follower with two threads each, on loopback. 4,096 connections from 64 addresses flood the follower, reconnecting when closed. For 14 s another address makes
43 posts with a token, 300 reads and 43 scrapes, each on a new connection. With 43 samples the p99 is the maximum. The 32-core machine had a load of 110 to 150 from other work, so take only the large differences seriously.
The flood was a throwaway program.

| Flood | `d4fbc82`: posts lost, slowest saved | Reads lost | Now: posts lost, slowest | Reads lost, p99 |
|---|---|---|---|---|
| None | 0, 1.02 s | 0 | 0, 1.03 s | 0, 13 ms |
| Bodies that never come | all | all | 0, 0.99 s | 0, 9 ms |
| Full pages of a list | 31, 9.4 s | 243 | 0, 1.09 and 1.02 s | 0, 670 and 282 ms |
| Events from the first block | 3, 8.0 s | 20 | 0, 1.02 s | 0, 52 ms |
| Unknown routes, pipelined | 25, 9.3 s | 175 | 0, 0.99 s | 0, 176 ms |

The rows for no flood, bodies and events came before the last change below. One address that asks for lists now gets 0.56 cores and not 1.99, and the p99 of posts is 1.18 s and not 4.02.
Peak memory under these floods is 185 to 295 MB, against 241 before: it follows the number of connections, which did not change.

## Wrong guesses

- **Half of the processors for reads** (`5f75c25`) seemed prudent. It made `BenchmarkReads` take 53 to 65 µs a read, against 39 to 48 before. With a turn for each processor it takes
  40 to 53, and FileServer 28 to 35. Posts under a flood did not suffer, because what protects the node's loop is the small number of runnable goroutines, not idle cores.
- **The node's memory is not all that a slow reader holds.** 4,096 of them, each with 100 requests pipelined, made the kernel queue 8 GB, and honest reads failed. With `TCP_NOTSENT_LOWAT` the figure was 0.3 GB.
- **What a turn costs took three tries.** When only its length was charged, refused uploads in tiny chunks filled the turns with the work between them while seeming to use nothing, and
  scrapes took 1.7 s or failed. When the wait for a processor was charged too (`48658be`), short reads paid for waiting behind long lists, and on a crowded machine up to half were refused.
  Charging that wait to the previous holder hardly helped. Charging it up to half a millisecond passes both floods.

## Siblings

- TLS handshakes, refused requests, `OPTIONS *` and the draining of refused bodies were all work that nothing counted. Each now takes a turn.
- A token's share was released with a 504, although the post stayed queued. It now counts until it is committed. The API is not told when the queue drops such a post, so it stops counting after 48 blocks.
- A web page could post to a loopback node by pointing its own name at 127.0.0.1, since the browser then sees no foreign origin. Such a node now checks the `Host`, and so does the admin port.

## Clients that stall TLS

A turn is the one thing that others wait for and cannot evict, so it must end before anything that a client can delay. We had ended it in the socket's `Write`, since every write gets there.
But TLS has a lock above the socket. An independent review filled a connection's send queue and sent a bad record, so that TLS's alert blocked with that lock held. The handler then got its turn and never reached the socket.
One stranger shut out token holders, `/livez` and `/metrics` for 63 s. A key update does the same.

| Option | Result |
|---|---|
| A short deadline for writes that TLS makes by itself | Not built. The stranger would hold the turn for that long, again and again |
| Take a turn back after some time | Not built. It would hide the next mistake of this kind and still let it cost that time, and a slow disk would no longer be limited |
| A second wrapper, between TLS and HTTP | Not built. `net/http` would no longer do the handshake, and its background read could not be told from a handler's |
| End the turn in the handler's writer and body | Chosen. They are a handler's only ways to its client, so nothing below them matters. Three routes had each rested before reading a body, and no longer need to |

Looking for the same mistake elsewhere found three more, each of which a test shows on `6060c07`.

- **A stranger could keep a node from stopping.** `http.Server.Shutdown` closes each connection's TLS in turn, which waits for the same lock. The node now closes the sockets itself.
- **Strangers with one place each kept everybody else without a token out.** A newcomer evicted only a client that held *more*, so 128 addresses that never read an answer made `/livez` say 429.
  228 did the same to changes of the registry. A client's only claim now wins a tie.
- **A handshake could do its key exchange outside any turn,** by using TLS 1.2 or by making the node ask for a second hello. Each read of that part of a handshake now takes a turn.

The peer port has neither fault: its turns are paced and never held, and it has always closed the socket and not the TLS.

## Handshakes on two cores

The first full run amid strangers with TLS (`71a29fb`, two attacked nodes on two cores) had a p99 of 5.5 s, and posts needed up to 24 tries. The bench's sequencers share an address with its 200 anonymous reads a second.
That address got one 65th of the strangers' time, so its reads queued and were evicted. Each came back with a new handshake, and a post on a new connection waited behind those, since it cannot show its token sooner.
We compared remedies in one run each of 30 or 45 s, with only the two worst tactics (replayed events, then lists).

| Change | Mean from a post to its origin (s) | p99 (s) | Reads that failed |
|---|---|---|---|
| None | 1.21 | 5.2 | 62% |
| New connections from an address that has shown a token are charged to that token | 0.87, 1.42 | 4.7, 6.7 | 41%, 59% |
| That, and a request yields the processor when it is granted a turn | 1.15 | 4.4 | 56% |
| Instead, all anonymous traffic from such addresses gets half of the strangers' part | 0.12 | 2.2 | none |
| That, and only reads yield | 0.06 | 1.9 | none |
| **That, and every request yields** | 0.03 | 1.9 | none |

Our first guess, to favour only the handshakes, left the evictions that caused them. Yielding matters because Go runs a goroutine that another has woken before those that the network has woken:
behind a line of turns, a probe on an open connection took up to 0.15 s. The price is that an unknown address is sure of half as much as before.

On a busy machine, three full runs of `aaa6522` took the p99 from 2.03 to 2.19 s, from 1.82 to **7.56 s**, and from 1.89 to 2.02 s. We suspected another program on the same cores, and repeated the runs on a quiet machine with `d5d8b84`.
With a token the p99 went from 2.00 to 2.00, 1.79 to 1.83 and 1.82 to 1.89 s, and with signatures from 2.00 to 2.02, 1.84 to 1.88 and 1.86 to 1.92 s. No post was retried. That fits the suspicion but does not prove it, since the code had changed too.
The code before the remedies gave 6.2, 8.2 and 9.9 s on a third machine, whose host was busy.

The remedies need a node to have about a core. With five attacked nodes on two cores, on that third machine, the p99 was 58, 39 and 27 s, rounds were lost, and about half of the reads failed.
Runs of 70 s on a quiet machine missed too, with 8.1 and 10.5 s for `aaa6522` and 10.8 and 16.2 s for `cb1a4a2`.
The cores were full, and nothing makes one node's strangers give way to another node's posts or votes. We have not profiled those runs. [The record of past runs](past-runs.md#with-tls-on-two-cores) has every run.

## What is left

The link is not divided, so readers can still fill a node's uplink. Accepting a connection takes no turn: with 20,000 new connections a second, every request took 60 ms longer.
Nor does parsing take one: headers, TLS records and key updates cost the processor in proportion to the bytes that strangers send.
A list is one long turn, so a flood of lists still delays reads by tens of milliseconds, and more on a crowded machine.
