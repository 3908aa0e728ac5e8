# A node on a slow link never catches up

- **Bug:** 10905
- **State:** fixed
- **Found by:** a model that tried suspected faults on the real programs
- **Tests:** `TestANodeOnASlowLinkCatchesUp`, `TestALinkIsTightOnlyAfterALateReplyAndUntilAQuickOne`

**How it showed.** A follower with 2 Mbit/s was down for 10 s, beside a default chain of 1.2 Mbit/s. After 120 s it was 100 blocks behind, and falling back. It had read 28.6 MB, while the whole chain had 19.6. These are single runs, after 15 to 40 s down:

| Link, Mbit/s | Chain, Mbit/s | Caught up |
|---|---|---|
| 0.5 | Idle, with 2 MB lacking | In 155 s, with 9.7 MB |
| 1 | 0.4 | Not in 240 s |
| 2 | Idle, with 4 MB lacking | In 42 s, with 10.4 MB |
| 2 | 0.8 | Not in 200 s |
| 4 | 1.6 | In 44 s |
| 8 | 4.4 | In 41 s |

**Cause.** A sync reply had up to 1.25 MiB whatever the link, and a request's patience is 2 to 8 s. So the same heights were asked of another peer while their bytes arrived. The copies shared the link, and made the next reply later still. Within eight heights of the tip the swarm did the same, with a window of 768 KiB for each of three gateways.

**Fix.** `timing.Downlink` takes the best rate at which bytes have arrived in the last 10 to 20 s. After a late reply, if that rate is under 2.5 MB/s, a sync reply and the swarm's whole window are half a second of it, and their waits allow for it. A follower on such a link that is over two heights behind leaves all to sync.

**Cost.** Liars can make an idle link seem tight. Requests are then small for a round trip or two, and a wait may take up to 4 s, until one quick reply of some size ends that.

**Wrong guesses.** Shrinking requests at every timeout passed both tests, but it cannot tell a slow link from a far or silent peer. A node 4 s from its only peer then never overtook the pruner. Sizing only sync brought the follower to eight heights behind, where the swarm's copies threw it back to fifteen.
