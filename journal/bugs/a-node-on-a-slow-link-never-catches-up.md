# A node on a slow link never catches up

- **Bug:** 10905
- **State:** open
- **Found by:** a model that tried suspected faults on the real programs
- **Tests:** `TestANodeOnASlowLinkCatchesUp`

**How it showed.** A follower with 2 Mbit/s was down for 10 s, beside a default chain of 1.2 Mbit/s. After 120 s it was 100 blocks behind, and falling back. It had read 28.6 MB, while the whole chain had 19.6. These are single runs, after 15 to 40 s down:

| Link, Mbit/s | Chain, Mbit/s | Caught up |
|---|---|---|
| 0.5 | Idle, with 2 MB lacking | In 155 s, with 9.7 MB |
| 1 | 0.4 | Not in 240 s |
| 2 | Idle, with 4 MB lacking | In 42 s, with 10.4 MB |
| 2 | 0.8 | Not in 200 s |
| 4 | 1.6 | In 44 s |
| 8 | 4.4 | In 41 s |

**Cause,** by reading. A sync reply has up to 1.25 MiB whatever the link, and a request's patience is 2 to 8 s. So the same heights are asked of another peer while their bytes arrive. The copies share the link, and make the next reply later still.

**What a fix needs.** Size requests by the measured rate, and ask nobody else while the link is full of replies. A liar that trickles must still be left.
