# Checks that had been loosened

2027-01-09

A review of `18e90a58` listed the checks that were made milder after they had failed, or that ask for less than their promise. A model that wrote none of them went through that list on `0b488b05` and the next few commits.
Everything ran on three cores that were full most of the time, so the runs of the black box judge answers and say little about time.

| Check | What it let pass | Tried | Verdict |
|---|---|---|---|
| **Returns and floods** | | | |
| `TestARegionReturnsOverLossyLinks` | 9 to 15 s, by a mark | The mark went with bug 1162. Seed 2 took 7.8 s for 9 | Strict |
| `TestARegionReturns` | Seeds other than 1 | Seeds 2, 3 and 5 took 5.8, 5.5 and 5.3 s for 6 | Strict. It still plays one seed, since each takes gigabytes |
| The test of bug 179 | Seeds that took 3.3 to 3.6 s for 2.5 | Seeds 5, 6, 13 and 27 took 1.3 to 1.7 s | Strict. The old run of 3.5 s stays untraced |
| **The box's workload** | | | |
| `homes`, `recount` | Six empty homes at most, and no `-large` | [Earlier](promise-checks.md#after-the-fixes-of-100s-bugs) | Strict |
| Later phases spare the keepers | A keeper's lost disk at a boundary | Not run | Stays. Only keepers have the old blobs, and `keepers` takes each one's disk twice. They do cross every charter |
| A leaver gets a new key | That it cannot go on with its own | Not run | Stays, as bug 3214 |
| The last demand for attestations | Those from before the window | Read | Right. V1 promises the window and the hand-overs |
| **The box's excuses** | | | |
| Late expiry after wrong clocks or a reboot | 298 to 5,378 reads in a run | Taken away. Seeds 7743, 7746 and 7747 had no late read | **Strict again** |
| Late expiry at a node that was away, or has a new home | The same | Those seeds did not need it | Stays, and names bug 5012. Its test shows it |
| C3 for an expired blob | Exit code 5 for 4, as "held" | Seed 7750 shows it | **Now falls short,** and names bug 161 |
| Shares with `-large` | All | Seeds 7745 and 7750 held in 806 checks, and three planted lies were caught | **Judged.** Its floods fill no large block, so that is the easy case |
| A lateness while CPU is short | Any | Read | Right. The promises of time assume it, and the run exits with 2. But bug 7740 showed only as "not judged", so read those too |
| A restored quorum signs twice | Its statements on the second branch | Read | Stays, and names bug 5004 |
| Seeds 4032 and 4035 | They were not run again | [Earlier](promise-checks.md#after-the-fixes-of-100s-bugs) | Run |
| **The simulator,** with each excuse counted in 1,500 seeds from 7740001 | | | |
| An unsaved payload | One that outlasts the retry window | No new seed needs it, and the three old ones do | Right. A node refuses what cannot fit (bug 5024), which the simulator's client bypasses. The rest is bug 1163 |
| A failed write | Nothing: the witness was wrong | Read | Right |
| A blank validator's lock | A shown lock, at the one height where its wait ends | 11 seeds need it | Right. It must take that lock |
| Rounds after a block that is dated ahead | Any number | Taken away: 8 seeds met the case, and none failed, nor does 3255 now | Stays. Proposers still wait up to 11 s for such a date, and the bound assumes right clocks |
| The bound on work: greetings, and posts fetched again after a restart | Those bytes | One seed needs the first. None needs the second, nor does 1743 now | Stays. A restart must fetch them again. The true excesses are bugs 1064, 1065 and 6421 |
| A lost lock | After a recovery, or if no peer that answered had it | 10 seeds need it | Stays, as bugs 5002 to 5004 |
| A low floor, a second signature | Once liars and lost disks hold a third | No seed needed either | Stays. The fault model allows them, as those bugs |
| **Weaker than at `b930fe78`** | | | |
| Unnamed archives | An error for the blob | Read | Stays, as bug 161, which has a marked test |
| Deletion on time | A late deletion | Read | The strict form is the marked test of bug 1001 |
| Receipts under wrong clocks | A blob that ends before its date | Read | The strict form is the marked test of bug 5011 |
| Reads in a stall | They ask for stale reads | Read | Right. C5 has other reads by height wait, since bug 311 |
| A true Nitro pointer | `false`, from the scope's first batch on | Read | Right. No contract can check one, and it is still read below that batch |
| A burst within a share | One refusal for 32 | [Earlier](second-reading.md#what-became-of-those) | Strict |
| Room on a full disk | Room that grows again | Read | Right. The limit binds when the node decides |
| The cache's size | 12.1 MiB for 12 | Read | Right. That is its budget with the rows' tables, and no promise names it |
| `TestBenchReplacesValidators` | A load of 45 s for 20 | Read | Right. That is no limit on the product |
| `TestLargeRowsReachEverybodyWhateverTheRelaysDo` | One lost honest round at a height | Beside mute liars one is lost | Right. Q6 allows two |
| **Less than their promise** | | | |
| `TestWhatAFailingIngressCostsAPost` | 2 s for each standby that drops posts, and 5 s in a flood | Six seeds, with up to three such standbys | **Strict:** 0.4 s for one and 5 s for all three, also within a share beside a flood. One in a flooded commons keeps 5 s, since the flood's own delay varies as much |
| `TestAFloodOfConnectionsStopsNeitherPostsNorBlocks` | Any memory | The peak was 192 MB | **Strict:** 350 MB, except under the race detector |
| The audit's check of shares | A backlog | Read | Stays. `TestNoPostOfABacklogIsPassedOver` and the box judge that |
| The benchmark | A passing 503 | Read | Right. A node that lags must say so, and the box judges W6 |
| Tests of processes | The default pace | `TestAtTheDefaultPace` plays eight of them at it | **Added.** The others stay steady |

## Crossings

The box ran its charters last, so no order or restore had met one. The new phase `repeal` gives up a charter by an order, with restored nodes and the proxy. Its README has a list of phases that puts orders and restores after a charter and signers.

| Seed | Chain | Phases | Verdict |
|---|---|---|---|
| 7741 | eager | `charter`, `giveup`, `restore`, `proxy`, `signers`, `giveup`, `restore` | Held |
| 7743 | eager, expiry | Eleven from `squall` to `window`, with the keepers' | **[Bug 7740](bugs/an-adoption-damages-an-empty-block-that-was-never-held.md)** |
| 7743 | eager, expiry | Those up to `recount`, and `repeal`, with the fix of 7740 | Held. But its keepers had block 1 this time, so it does not test that fix |
| 7747 | eager, expiry | Nine, with `repeal`, `clocks` and `window` | Held |
| 7746 | steady, expiry | Seventeen, with `fork`, `repeal`, `clocks`, and `signers` to `window` | Held |
| 7745 | eager, large | `flood`, `backlog`, `twice` | **T1 broken** by one status of a follower, 4.2 s into an outage. That was before the fix of bug 7760, and is not traced |
| 7750 | steady, expiry, large | Those, `squall` and `expired` | None broken. C3 fell short |

No run had all phases with `repeal` among them.

## With the work on capacity

A model that had not written them read the changes to existing tests from `e22d41e2` to `3e68f08f`, and found these looser. [simulator-luck.md](simulator-luck.md) gives the reasons for the first five. The first has been tightened again.

1. The bound on work counts rows that were dealt ahead and never sealed, so wasted dealing raises its own bound. **Tightened:** such a row now stops counting when its height ends, and the 2,000 seeds pass.
2. The longer storms excuse bug 1163 in one more case.
3. For records without a share, the flood ends 30 s into the calm, in place of a forced share.
4. Seeds with a past get a longer calm, though on slower links.
5. A reader with one slow peer gets 2 s for the header, where it was held to 0.8 s.
6. Restored validators below an absent follower now need an order, which their test used to forbid.
7. The lanes `flood` and `soak` have four cores in place of three.
8. Version 1 gets far fewer seeds, and one test of `chain` is no longer raced.

Another reader found that the test of 12745 plants its lock file itself, so that nothing covered the node's writing of it. A test of real processes now does.

## The seeds of operators' actions

A model that had not written them found two changes to `TestSeedsOfOperatorsActions` looser. Its operator leaves a mount point empty for 2 s around a swap, so [bug 13260](bugs/a-quick-swap-of-a-cold-disk-went-unnoticed.md) is left to a test on a real file system. And it gave up any refused folder of a node that had lost a file. It now does so only if that node has moved a folder too, and a copy of the home that cannot see its original counts as such a loss.

## The proxy's storms

A model that had not written them found five changes looser, each made after a storm had failed. [proxy-storms.md](proxy-storms.md#where-the-test-was-wrong) has the reasons.

1. A proxy gets five minutes to heal, in place of two.
2. Any gap excuses a Celestia period. Being behind no longer does.
3. A reader that must catch up gets four tries in place of three, within the same minute.
4. The Go reader drops a call's first record if the chain has changed since it began.
5. A later gap excused a post that the report had promised. **Tightened:** it does so only after the bucket has lied.

## The simulator's witness and disk

Models that had not written them found these two slightly looser.

- [13450](bugs/a-seed-did-not-replay-when-the-index-began-a-log.md): no planned crash can fall on the fsync that closes a log of the index. That fsync makes no batch durable.
- [13452](bugs/the-witness-saw-pruned-blocks-committed-late.md): the order of blocks that one write commits and prunes is not checked. A height that a worker has jumped over would be excused once if the same process later committed it. The check of each node's stated range remains.

## The check after a proxy's restart

`TestAStartGoesOnWithTheCheckOfTheLastRun` looked once, 15 s after the restart, whether the expired heights were checked. Since those are read back in turn, that instant fell on a new turn in 6 of 108 runs. It now asks that they all be checked at one of the 15 seconds, and passed 108 of 108. A second reader saw that a later turn could then widen the gap unseen, so the test now holds that to one height.

`TestASlowStoreGivesExpiredFramesWhilePostsGoOn` counted every load of a segment as its readers'. In 26 of 480 runs that turn loaded it too, and in none of 121 without the turns. It now allows two loads. Its five later reads still get one delay of the store each, which leaves no time for a load. **A second reader calls it looser:** one extra load in the background now passes. To count the readers' loads apart from the check's would mend that.
