# Wrong clocks

2027-01-05

## The problem

An independent review stepped the wall clocks of a running network 19 days ahead for three seconds, as a bad shared time source would.
The validators committed a few blocks with that date. By that date every earlier block had expired, so every node deleted every blob.
Block time could only advance, so once the clocks were right the chain waited for 19 days. No status mentioned a clock.

The simulator had a clock fault, and it had found this: seeds 2052 and 2577 halted when liars and wrong clocks made a quorum. We filed that
as a mistake in the simulator, and made the fault shrink whenever it would have reached a quorum. Clocks were an assumption, so no long run could see the damage.

## Three mechanisms

### The window is not a difference of dates

A block expires only when the chain has made nine tenths of the window's blocks since. That needs no clock, but by itself it leaves two gaps.
One jump would still take 1.8 days from every blob, and with the eager pace, where a busy chain makes six blocks a second, up to 15 days.
And a block dated a century ahead would never expire, nor would any block after it, so the disk would fill.

So each header carries `elapsed`, the sum of the steps of block time, in which a step back counts as nothing and a step ahead as the retry window (an hour) at most.
Retention, the retry window, the grace and the age of a segment all use it. The cap is the retry window so that one measure serves both windows:
a stall of an hour still ends every retry window. The price is eight bytes a header, and that blobs stay longer after an outage.

The count is only as good as the limit on the rate of blocks. Each jump ahead earns the schedule's credit of ten blocks, so the credit is now at most a tenth of
the window, and the next mechanism keeps jumps rare. Wall clocks that gained an hour each second got 822 blocks in 100 s from the old code, and now get 100.

### Uptime

The credit was later raised to 300 intervals, so that a backlog drains after an outage. Each jump then bought 300 blocks, and the eight tenths of an 18-day window withstood about 500 jumps in place of 15,000.
With the eager pace nothing was left after 800. A test of headers alone shows it: with a window of ten hours and 360 jumps, a block expired after 11 to 12 minutes at either pace.

No header can tell a jump from an outage. So either the credit or the count had to give way, and we weighed four rules on paper and built the last.

- *Limit the credit that a window can earn.* It needs a bucket in the header. The floor falls by whatever the bucket allows, and one that is small enough makes up nothing on a chain with a short window.
- *Do not count the blocks that spend more than ten intervals of credit.* A chain that is always behind, with full blocks at one an interval, would then count none, and never expire anything.
- *Cap each step of `elapsed` at ten intervals.* That needs no new field, but a stall would no longer end the signatures and the retry window, and every outage would make every blob late.
- *Sum the steps a second time, each capped at ten intervals, and demand nine tenths of the window in that sum too.* This is `uptime`. It does not mention the schedule, so no later change to the pace can weaken it.

The same test now leaves eight of the ten hours, also with the eager pace, for which the count had only ever guaranteed 10 to 15%. A chain that is down for less than a tenth of the window expires its blobs on time.
The price is eight bytes a header, and disk on a chain that is down for more than that and makes it all up: it holds those blocks as well.
A node that is not live still goes by heights when it decides that a blob may have expired elsewhere. Its answer is then 503, and it deletes nothing.

The rule has since been made stricter, which keeps blobs for longer: see [bug 13](bugs/clock-jump-deleted-blobs-early.md) and [bug 157](bugs/blobs-outlive-their-window.md).

### A node does not follow a step at once

Package `clock` takes the date from the wall clock at the start and then counts with the monotonic clock. The hard part is that a fault and its correction look the same:
either is a step, seen by any number of machines, away from a time that the chain may agree with. So every step must be followed in the end, and the question is when.
We ran three rules on four validators that had been up for five minutes, with a step of 19 days. The other two mechanisms were in place.

| A step is followed | All step for 3 s | All step for 2 min | Two step for 2 min |
|---|---|---|---|
| At once | 13 blocks misdated; every window an hour shorter | 130 misdated; an hour shorter | Stall of 130 s |
| After 10 s | Nothing | 131 misdated; an hour shorter | Stall of 126 s |
| **After as long as the node had run (10 s to 1 h), or after 10 s if no new block agrees with its time** | Nothing | Nothing | Nothing |

The first is kept as the planted bug `steps-followed-at-once`. The third also bounds the rate of jumps, since the wait doubles with each until it is an hour.
And it corrects the commonest fault quickly, a machine that boots before it has reached its time source.

We did not build a fourth, never to follow while the chain agrees. A leap second, or a laptop that slept with a whole devnet on it, would leave the date wrong until somebody restarted the nodes.
Nor does a node take its time from the chain. The rule for a 404 needs a clock that does not lag when the node does.

### Block time can go back

A quorum that starts with wrong clocks cannot know it, and commits blocks from the future. We considered three ways on, and built the last.

- *Let block time crawl until the real time catches up.* No window would end meanwhile, and no read could be answered with 404.
- *An operator's command.* It would need the same change to what a valid header is, and then a command, a signature and a person as well.
- *A header may be dated before its parent,* if that is more than ten seconds and two clock bounds ahead. It is judged by each validator's clock like any other, so it takes a quorum.
  The schedule starts anew with no credit. It may not go back before the genesis, so machines that boot in 1970 stall and misdate nothing.

### A pause for the whole lead

2027-01-08. The pause after a step back was at most a tenth of the window, so receipts that were further ahead and not doubted expired early ([bug 13](bugs/clock-jump-deleted-blobs-early.md)).
The limit was there because one minute with a wrong month would fill every disk. Since the doubt, the receipts of such a minute are not ahead, so the pause can go by the receipts and not by block time.

| Rule | Result |
|---|---|
| No header rule: each node also compares a block's receipt date with the tip's | Not built. Blocks would stop expiring in order, and a node that syncs could not tell that an older block than its peer's edge is still owed |
| On a step back, add the lead of the parent's receipt date to the pause. Five lines | Passes the marked test. But leads add up: clocks that are an hour ahead for a moment in each minute would earn an hour of pause each time. And a doubted leap still cost a tenth |
| **`pause` is the distance to the latest receipt date so far, and uptime grows only beyond that date** | Passes it too. The pause never exceeds the largest lead, in 50 random runs of 5,000 blocks. A doubted leap of a year that is set back costs 2 blocks, where it cost 101 |

The last rule gives an invariant that needs no right clock: the uptime since a block never exceeds the advance of the receipt date since it. So a window ends only at a block that is dated after its receipts' `expires_at`.
A doubt now ages by the credited time and not by the uptime, or an outage during a pause would never have ended either.

A first block is never doubted, since a genesis may be old. To doubt it would give a chain that is launched 18 days after its genesis was written receipts that have already run out. So a launch with a wrong year pauses expiry for a year,
and so does a leap that stands for more than a tenth of the window. The chain then [refuses posts](full-disks.md) once its disks are nearly full. To break those receipts is the operator's decision: `barge end-pause` signs a registry with `ends_pause`.
A registry was chosen over a new kind of order because it already has a sequence number against replay, first place in a block, and a check of its bytes before the prevote. A header alone cannot show the flag, so `ValidateHeader` lets any block with a change drop the pause, and validators check the rest.

## What it costs in time

These are the longest waits for a block after the correction, in the simulator, with four validators.

| Fault | Wait |
|---|---|
| All step, briefly or for long enough to follow it | 1.4 s, as without a fault |
| A quorum starts 19 days or a century ahead | 1.4 to 2.8 s |
| All start before the genesis, or half start ahead | 10 to 13 s |
| Half follow a step, and the chain stalls for 10 minutes | 11 to 18 s |
| The same for an hour | 15 to 34 s |
| The same for six hours | 17 to 71 s; later 11 s |

The last row at first missed the aim of a minute. While the clocks disagree every round fails, and the timeouts grow with the round, which had reached 650.
At first an hour was enough to miss it (15 to 70 s), because a validator waited out the whole timeout for a header that was 19 days early. It now refuses one that is far ahead.
A limit on the timeouts would break the argument for progress, so from round 16 on they now grow with its logarithm: see [progress.md](progress.md).

## The same cause in other places

| Where | What we found |
|---|---|
| Sync's proof that a block was pruned, the guard of `storage.keep`, the grace | They compared dates. All now use the one rule in `chain/window.go` |
| The retry window | A blob from the future would have been a repeat for 19 days, even after it was pruned. It uses `elapsed` |
| A segment's age | After time went back, no segment would have ended by age. It uses `elapsed` |
| A read at a node that is not live | A fast clock alone made it refuse every blob with 503. Now the blocks that it knows of, and its monotonic wait for more, must add up too |
| 404 | A node whose clock was an hour slow denied a new blob if it lagged by a few blocks. It now trusts no tip from the future, and goes by the later of its two clocks. Our first version read the clock again at each block, so a correction during the read made old blocks look new; it now counts from the arrival |
| `Cache-Control` | A slow clock let a cache keep a blob for longer than a window. One window is now the limit |
| The Go client | It timed a stream of blocks by their dates, and now does by `elapsed`. It still needs its own clock to refuse an old receipt, and now says so |
| Holding posts back (since [replaced](signed-posts.md)), a receipt from a synced block | They use the node's time, so a step does not reach them. [promises.md](../docs/promises.md#wrong-clocks) has what a wrong start costs |
| Tokens, timeouts, bans, an order to recover | Tokens have no dates, and timeouts and bans are monotonic. An order that a step has made stale is discarded with a message that says to give it again |

## Dates at which Go has no monotonic clock

The table above says that timeouts and bans are monotonic, which was true only until March 2157. For later dates `time.Now` leaves its monotonic reading out, and an NTP source that is
wrong by one era gives 2163. An independent review stepped all clocks there for 8 s. Every budget that was used meanwhile was then spent for 136 years. The simulator could not see it, since it brings its own clock.

Package `monotonic` takes one reading and counts from it, and a lint keeps `time.Now` out of the node except for dates. Its times are ordinary ones, so sockets and contexts take them.
A process that starts at such a date has no reading to count from. We considered three answers, and built the last.

- *Read the clock through `go:linkname` or a system call.* Those times could not be given to a socket, and the fake clock of `testing/synctest` would not reach them.
- *Refuse to start.* The chain would then need an operator or a supervisor after the correction.
- *Wait until the date is usable,* and say so in the log. Such a node could not have voted anyway, but it serves no reads meanwhile.

The standard library's HTTP server still takes a body's deadline from `time.Now`, so [the connection corrects that](bugs/a-body-had-no-deadline-after-the-clock-stepped-back.md).

## How it is checked

The simulator's fault now puts any number of clocks wrong by up to a century, under running nodes or as they restart. One seed in 25 has a long storm and a full window of 300 blocks.
The checker is told when each header was really sealed. It demands eight tenths of the window in real time, two new blocks within a minute of the correction, and no wrong 404 outside the one named case.
The rule for a 404 moved into package `clock` so that the simulator runs the same code as the API. Four planted bugs show that these checks can fail.

`TestWrongClocksCostNoBlobAndNeedNoOperator` scripts ten faults for each pace. On `d4fbc82` every case that commits a block from the future loses the blob and halts.
One mistake was ours: the long storm at first kept the 100 ms blocks of some seeds, and seed 2060 posted five times what the chain could commit before the calm's deadline. We gave those storms a block a second,
which was half the cause: seed 20260 then missed the deadline with every block of the calm full. We then gave a long storm fewer posts, which [a review undid](audit.md#the-tests-that-were-changed).

## Rules that depend on the version

- From version 3 on, a machine that was off or is new takes a quorum's word for a block's age from the headers. Its 410 comes a few minutes later than another node's.
- From version 4 on, the first block of an era may add more than an hour to `elapsed`, and the doubt after a jump lasts until a block has blobs.
