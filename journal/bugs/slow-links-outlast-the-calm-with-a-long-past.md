# On slow links a long past outlasts the calm

- **Bug:** 12905
- **State:** open
- **Found by:** fresh seeds of the simulator
- **Tests:** `TestNodesOnSlowLinksFetchALongPastWithinTheCalm`

**How it shows.** Of 2,170 seeds with a past, from 12,000,000 on, nine ended with a node that was still behind or filling, over 100 s after the faults had healed. All nine have a past of 4,600 blocks. The nodes said that they were checking headers, or that no peer had delivered the next block. In one the chain needed such a validator, and stood still. No other promise was broken. The run stopped at its tenth failure.

**Cause.** Seed 280436898 has been traced. Three followers reach the chain only through a fourth, whose link carries 153 kB/s, and which has a new disk itself. It has its base only after 54 s. The three then each ask it for 3,615 headers, and such a reply takes about 15 s of its uplink.
They cannot know that beforehand, since their own links have been idle. So each request is overdue after 4 s and is made again, and the source still answers the old ones. Every 10 s a joiner also begins again from a newer commit, whose few headers wait behind those replies.

**Failed attempt.** The source dropped a waiting request when the same peer asked for some of the same headers again. The seed still failed, with each of three sets of delays, so that was taken back. By arithmetic the three need about 45 s of that uplink for the headers alone, and 61 s are left.

**Left to try.** Size a reply by the source's uplink, and let followers that are behind together pass headers on. The other eight seeds, and 2550137886, have not been traced. They fail alike at `8f45c9ee`, and had faster links until `66d235cd`.
