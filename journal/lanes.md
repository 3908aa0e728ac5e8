# Lanes, and planted bugs that survive

**Problem.** `make test` took 46 to 51 minutes on 32 cores at `b930fe78`. For about 28 of them, tests with real clocks ran one step after another and mostly waited.
`go test ./...` took 17 minutes on two cores. Twenty-one commits since `6dca25a` had to edit the patches of planted bugs, and a patch that no longer applied showed only at the end of a full run.

## What each step costs

One run of each at `b930fe78`, on a machine with about twice as much work as cores. Tests with real clocks had six cores, and the others ten threads.

| Step | Seconds | CPU seconds | Largest process |
|---|---|---|---|
| `./test` with the tag | 812, of which seven serial tests 351 and the soak 272 | 1,620 | |
| `./test` raced | 215 | 615 | |
| The peer port with the tag; raced | 285; 43 | 37; 47 | |
| Four modules | 97 | 99 | |
| All other packages raced | 128 | about 1,250 | 9 GB, the API |
| The simulator with the tag | 1,035 | 2,835 | 34 GB |
| The simulator without it; its seeds raced | 254; 250 | 600; 898 | 8 GB |
| The store with the tag; raced | 177; 568 | 779; 944 | 42 GB |
| The model checker | 352 | 623 | 3 GB |
| The adversary, also among 120 | 100 | 334 | 7 GB |

## Options

| Option | Verdict |
|---|---|
| Everything at once, with the simulator at the lowest priority | Rejected on an earlier trial: with a quarter of the cores shared like that, [eleven tests with real clocks failed](audit.md) |
| Four fixed lanes of 8, 6, 4 and 14 cores | Not built. Cores that a lane has finished with stay idle, and every other size of machine needs a table of its own |
| **A list of lanes, each of which takes free cores in turn** | Chosen. The same list serves 2 cores and 32. The tests that are most sensitive to load come first, when most cores hold other tests that wait |
| Making the simulator's 84 serial tests parallel | Not needed. Three lanes divide the package by name, and no test changes |
| Passing one `barge` binary to all tests | Not needed. A first lane fills Go's cache, and each test program then only links |

The only tests that no longer run are repeats. Without the tag, all but six of the simulator's tests played what they play with it, or the first of the same seeds.

The simulator and the store with the tag now have `GOMEMLIMIT=16GiB`, because their memory grows with the number of threads.

## The quick command

Of 1,912 tests outside the simulator and `./test`, the 160 that took over half a second had nine tenths of the time. Those are skipped under `-short`, with 87 of the simulator's and all that start processes.
We first put the simulator's skip into its common helper. That broke a test which counts what its subtests did, so each test has its own.

## Planted bugs

| Option | Verdict |
|---|---|
| Patches, with a check that they apply | Any change to a neighbouring line still breaks one, and each needs a build of 10 to 40 CPU seconds |
| A switch around each expression, as in `tools/mutants` | Needs the expression's type, and has no form for the bugs that add or drop statements |
| **A copy of the function's body for each bug, behind a switch** | Chosen. It needs no types, and one build serves all 86. Two bugs in constants moved to the functions that use them |

A bug names a function and quotes tokens in it. `internal/lint` finds each place and compiles the result in about 5 s.
All 86 are caught as before. One had added a method, and we first planted a shorter variant of it, which no test caught; it now does what the patch did.

Ten of the 39 seeds that patches named no longer caught their bugs, and nothing had said so. With their searches the run took 2,038 CPU seconds. The test now reports such a seed, and `-update` renews it.
A named test is no longer run a second time without its bug, since its package's lane does that. A seed still is. A failure of `TestSeeds` that names no seed used to count as a catch, and no longer does.

## Whole runs

On 32 cores, `make test` took 21:05 on one commit, and 16:20 at `9768bd4b`. On a slower Intel Xeon it took 25:28 at `6b2f6f6e`, with other work beside its last nine minutes. There the lanes' cores were only about 55% busy, and `raced-store` and `scripts` took 16 minutes each.

## On a slow host

2027-01-10. Two runs failed in lanes with real clocks. In the second, unchanged code of package `p2p` took twice the processor time that it had an hour before, and the commits before and after pulling both left posts unsaved on one shared core, at 79 ms a block. Builds and simulations ran beside both, at idle priority.
`raced-processes` ran six networks on six cores, and its chains made under two blocks a second. It now runs four on eight. No test's limit has changed. The simulator's scripts had finished 36 of about 230 tests after 16 minutes, so they now have three lanes.

`TestNodesThatShareOneCoreSaveEveryPost` then failed again, with only the other lanes beside it. It now runs after them, alone. That is no cure: on that host it failed alone too.
In 20 s runs side by side on idle cores, a validator took 54 ms a block at `b8d36700`, 73 before pulling and 70 to 74 after. None saved every post in time, and the same code had passed two hours before. We first took that for a regression of a third. But in a second pair, beside other tests, `b8d36700` took 201 ms and the new build 84, and their profiles were alike and flat. So those single runs show only a slow and uneven host.
`TestWhatAFloodCostsAValidator/blobs,reconnects=true` took 43, 95, 77 and 104 ms a second in four runs of one package, against a limit of 83.

## A yardstick for the two tests of processor time

Both tests above judged the host as much as the code. Each now times signature checks by the standard library, which no change to Barge can move.

| Test | Reference | On a slower host | On a faster one |
|---|---|---|---|
| `TestWhatAFloodCostsAValidator` | 75 µs a check, the price in package `budget`. It is timed after each measured second | The time is scaled to the reference | As before |
| `TestNodesThatShareOneCoreSaveEveryPost` | 58 µs, the best of three seconds before the run | A core gets only as many of the 41 nodes as load it equally, and the others go to the next | As before |

The flood test also counts the signatures and the sessions, which depend on no host. No limit has changed.
The second reference is the slowest core on which the test has passed: the 41 nodes needed 1.36 s of it for each block, and the slowest post waited 25 s. We first took 50 µs and one timing. Two models that had not written the change objected that this eased the test on a host where it had passed, and after any moment's load. They also noted that both tests now allow a host slower than the reference more than they did, which is the purpose.
A quota from a control group would be finer than whole nodes, but needs root and a writable hierarchy. Neither test has yet run on a host as slow as the one on which they failed.

All lanes with real clocks now come before those in virtual time, so that the machine needs to be quiet only at first.

## Sharing the cores, and a cheaper race detector

The whole had grown to 34 to 36 minutes on 32 cores. The lanes in virtual time kept 40 to 75% of their own cores busy.

| Change | Why, and what it gains |
|---|---|
| Lanes in virtual time share all cores that no other lane holds | They are admitted up to one and a half times that number, as far as the memory goes. The runner widens their threads' sets as lanes with real clocks end |
| Raced lanes build with a copy of Pebble, by `tools/raced.sh` | Under the race detector Pebble prints a stack for each read of a table. That was 64% of two raced tests of the store, and took one lock for the whole process. Its disk in memory also grew files a byte at a time. Its assertions all stay |
| One test of package `chain` runs without the race detector | It has one goroutine, and took 299 s there, against 31 |
| `GOGC=400` for the store's long tests | `TestDamageToEveryKindOfFile` takes 22% less processor time |
| Lanes with real clocks take an even number of cores, which are dealt by physical core | So no timed test shares one. Our virtual machine hides which they are, and there it is only a guess that neighbours are siblings |
| `sockets` and `short` start before the modules | They were the last lanes with real clocks to end |

A seed's profile is flat: signatures have 15%, hashes 6%, and the disk in memory about 10%. A raced seed takes seven times as long, nearly all of it in the detector. We found nothing large to save in either.

A skipped test now fails its lane unless `.ci/skips` lists it. So `make test` needs root, FUSE and `systemd-analyze`, without which some tests used to pass by skipping.

The disks of the returning regions, the saturated links and Tidewater now share their segments' bytes. Their figures are the same to the last digit. The small `TestARegionReturns` takes 0.6 GB for 5.9, and a quarter less processor time.

In the first whole run after that, with a partly filled cache, the lanes with real clocks had all ended at 14:17. From minute 14 on, other work took about half the cores, so **that run does not show whether the whole now takes 25 minutes.** The lanes in virtual time need about 300 minutes of processor time, by the sum of separate runs, which would give 23 to 26.
In it the first quarter of the raced store took 3:30, where the slowest sixth had taken 18:30. The lanes used far less memory than the runner allowed for, so it now counts 2.5 GiB a core, for 3.

## The whole, on 32 cores

`3e68f08f` took 24:28, with other work beside its lanes in virtual time. One lane failed, by [bug 12909](bugs/a-backup-missed-attestations-that-can-be-signed-again.md).
