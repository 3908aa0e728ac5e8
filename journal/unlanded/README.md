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
