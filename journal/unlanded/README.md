# Work that has not landed

A series of changes after `18e90a58` failed one test, and was not released. Its fixes of bugs were carried over one by one. The rest is kept here, as patches against `18e90a58`.

The patches are cut by package from one series. So they depend on each other, and some also hold a fix that has since landed in another form.

| Patch | What it does | Figures |
|---|---|---|
| [slow-followers.patch](slow-followers.patch) | Slow followers move to the leaves of their trees | [slow-followers.md](slow-followers.md) |
| [last-rows.patch](last-rows.patch) | A block's last row is coded to arrive with its header, many deaths at once cost less, and a follower renews a signature without sending its bytes again | [last-rows.md](last-rows.md), [many-deaths.md](many-deaths.md) |
| [quicker-boundary.patch](quicker-boundary.patch) | Followers dial a new set ahead, and a new replica sends less. It also skips a newcomer's recovery request, which was never judged against restores | [runs.md](runs.md) |
| [shared-lanes.patch](shared-lanes.patch) | Lanes of tests without a real clock share their cores | [runs.md](runs.md) |
| [small-gains.patch](small-gains.patch) | A read takes its fingerprint in one pass, and a signed benchmark starts sooner | [runs.md](runs.md) |

That series also closed bugs 161 and 1105 as undecidable, with weaker tests. Both stay open, with their tests as they were.

Two later patches leave a post's bytes at its follower: [bytes-through-gateways.patch](bytes-through-gateways.patch) and [bytes-before-offers.patch](bytes-before-offers.patch). Each is against `6e10571f` with the renaming of `3b07ddc8`. [posts-travel-once.md](../posts-travel-once.md) has their figures.

## Commits that are in the history, and not in the tree

Each is a further parent of a merge that leaves the tree unchanged.

| Commit | What it has | Why it is not in the tree |
|---|---|---|
| `c386983f` | Prevoting on the header, in the model checker | Two restores would newly need the operator, for 9% of the mean wait. See [its entry](../prevote-on-the-header.md) |
| `d8a45175` | Drafts that measure that rule, and two ways to bring a block's last rows sooner | They are right only in healthy runs. The two ways gain 0.02 s at best, for more bytes |

## A series that was lost

A series after `f9313310` ended in `9a031cfe`, and no copy of it is left. Only a summary survives, so most of its bugs are known by number alone, and those numbers stay unused.

| Bug | What is known |
|---|---|
| 9640, fixed there | A new node said `live` without a blob whose only sound copy was away |
| 9641, open there | The same after a restart of that node |
| 9560 to 9562, 9660, fixed there | Nothing. With them the joining seeds had their slow links back |
| 9680 to 9682, fixed there | Nothing, but that the whole suite found them while the host withheld up to 58% of its processors. It also found a data race in the benchmark |
| 9563, open there | Nothing |

So a test that fails now and then on a crowded host may be one of those, and is to be traced.
That series measured full Harbor again. The p99 of small posts was 1.45 to 1.51 s when healthy, and 2.1 to 3.0 s with 0.1% loss, 39 dead validators, slow disks or a frozen entry node. Its hosts withheld about 12%.
