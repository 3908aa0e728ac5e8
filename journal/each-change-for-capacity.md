# What each change for capacity gains

[The work on capacity](capacity.md) landed as about 25 changes, most of them timed only in groups. This entry times them one after another.

## Method

Each row is the program at that commit, and differs from the row above by the change that it names. Commits between them are for other paths, or were reverted. The 22 programs ran in turn, three times over, on 32 quiet cores with real TCP:

```sh
barge bench --tcp --traffic=harbor --signed --validators=15 --followers=10 --mbit=250 --largest-payload=4 --max-blobs=1024 \
  --block-bytes=16MiB --block-interval=500ms --duration=16s --warmup=4s --drain=6s --overload --load=15
```

That is a quarter of Harbor at 60 MB/s, so 15 is all that was offered. "Unsaved" counts the posts that still waited 6 s after the load ended. No run lost a round.

| Commit | Change | Saved, MB/s | Unsaved | Small posts' mean, s | A validator sends |
|---|---|---|---|---|---|
| `23ed9a83` | None | 11.3, 11.5, 11.3 | 15, 10, 16 | 0.84, 0.85, 0.84 | 1.74, 1.77, 1.77 |
| `57178ee8` | Given posts are dealt as they are fetched | 12.1, 10.8, 12.1 | 5, 15, 13 | 0.82, 0.88, 0.85 | 1.85, 1.90, 1.85 |
| `44dcfb85` | Shards go by their heights | 11.0, 11.2, 11.5 | 14, 11, 15 | 0.81, 0.79, 0.80 | 1.92, 1.90, 1.88 |
| `227b7486` | A queue is no withholding | 11.9, 12.0, 11.4 | 17, 9, 4 | 0.79, 0.80, 0.77 | 1.90, 1.82, 1.85 |
| `f740227f` | A backlog goes to a turn that has time for it | 13.1, 11.7, 12.3 | 0, 5, 0 | 0.78, 0.75, 0.74 | 1.83, 1.87, 1.83 |
| `1e412d04` | Seeding is spaced, and requests fit the downlink | 11.6, 12.5, 12.1 | 12, 1, 3 | 0.75, 0.74, 0.76 | 1.83, 1.86, 1.79 |
| `4a5d660e` | Rows are written ahead | 12.9, 11.5, 12.2 | 5, 8, 5 | 0.73, 0.74, 0.72 | 1.82, 1.91, 1.87 |
| `7594fc13` | A large rollup's follower is spared | 12.9, 12.5, 12.3 | 8, 7, 4 | 0.79, 0.73, 0.74 | 1.88, 1.83, 1.84 |
| `45e3a416` | Posts have a share of the uplink | 12.7, 12.7, 14.1 | 0, 1, 0 | 0.72, 0.72, 0.74 | 1.86, 1.86, 1.79 |
| `7b0909db` | Turns of one second | 12.1, 11.7, 13.7 | 9, 8, 0 | 0.72, 0.76, 0.70 | 1.86, 1.89, 1.76 |
| `7c92149a` | No cascade of copies, and slices' share is as before | 14.0, 13.7, 13.8 | 0, 1, 0 | 0.72, 0.80, 0.77 | 1.78, 1.75, 1.78 |
| `fd45671c` | A relay is absent only if it owes a shard | 13.8, 14.7, 13.5 | 0, 0, 0 | 0.77, 0.78, 0.78 | 1.80, 1.76, 1.83 |
| `47422cf9` | The pardon, and the client's wider line | 12.4, 13.1, 13.2 | 0, 0, 0 | 0.78, 0.78, 0.73 | 1.78, 1.82, 1.79 |
| `05623f3f` | Gifts go further ahead on a busy chain | 14.1, 13.5, 13.7 | 0, 0, 0 | 0.81, 0.80, 0.76 | 1.74, 1.81, 1.86 |
| `e3f1cb92` | Other gateways get their time, and ending posts are not fetched | 13.0, 13.7, 13.0 | 0, 0, 0 | 0.76, 0.75, 0.86 | 1.82, 1.77, 1.77 |
| `e74efb8d` | Cheaper rebuilds and relays' turns, and staying on cubic | 14.0, 13.4, 13.4 | 0, 0, 0 | 0.82, 0.74, 0.75 | 1.76, 1.80, 1.80 |
| `74fa74fa` | Several slices at once, and an uploader serves nobody | 13.8, 14.1, 14.9 | 0, 0, 0 | 0.73, 0.72, 0.73 | 1.81, 1.79, 1.76 |
| `d7106a38` | Small posts are offered in parts | 14.3, 13.4, 14.3 | 0, 0, 0 | 0.75, 0.76, 0.78 | 1.77, 1.84, 1.75 |
| `72d6a54c` | Hedging, gathered claims, and lent shards wait | 14.6, 13.8, 13.6 | 0, 0, 0 | 0.80, 0.80, 0.77 | 1.77, 1.78, 1.79 |
| `c44fb7cb` | A gateway gets little more than it has read | 14.6, 14.1, 14.8 | 0, 0, 0 | 0.74, 0.80, 0.79 | 1.76, 1.77, 1.75 |
| `cadd5512` | Hedging asks every neighbour, where blocks are large | 13.2, 13.8, 14.7 | 0, 0, 0 | 0.75, 0.72, 0.73 | 1.85, 1.76, 1.74 |
| `7853b538` | The fixes of the uploader's neighbours and of stale small posts | 13.0, 15.0, 15.3 | 6, 0, 0 | 0.72, 0.84, 0.75 | 1.80, 1.72, 1.74 |

## What it shows

- **Together they go from 11.3 to 15.0 MB/s** in the median. One of the last three runs saved only 13.0.
- **Runs of one commit differ by about 1 MB/s,** so only two gains lie beyond the range of the row above in all three runs: the end of the cascade of copies, which at worst ties, and `05623f3f`, which wins back what `47422cf9` had lost.
- **`47422cf9` loses** about 0.7 MB/s here. Its pardon is for outages, and its wider line for a rollup of over 40 MB/s, neither of which this run has.
- **Dealing ahead costs 0.1 bytes for each,** and alone saves no more. The later changes take that back.
- Small posts wait 0.1 s less, and gain that in the first six changes.
- Ten followers among 15 validators are too few for the spaced seeding, which [at full size](capacity.md#the-answers) took a validator from 1.68 bytes for each to 1.32.
