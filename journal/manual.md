# What belongs in the manual?

2027-01-08

At `0afe5bef` the README, `SECURITY.md` and `docs/` had 85,000 words. A review found pages of rules without steps or examples, and an operator's report quoted five sentences that could not be followed. The limit for 1.0 was 30,000, with the benchmarks.

**Shortening the old sentences was ruled out,** since their density was the problem. Every page was written anew, with one topic each. They now have about 25,400 words.

| What left the manual | Went to |
|---|---|
| Byte layouts, timeouts and the argument for progress | The `doc.go` of `chain`, `consensus`, `store`, `p2p`, `wire` and `budget`. Most layouts and tuning figures were already beside their code |
| Details of routes | The OpenAPI document |
| Steps for verifying in another language | `test/vectors/README.md` |
| Each test tool's usage and blind spots | A README beside it |
| The list of promises, and their tests | `test/blackbox` |
| Past runs, plots and other engines' bugs | This journal |

## What went wrong

- **The first version cut too much.** It had 22,200 words. A comparison with the old pages brought back 1,800, among them block time, how a node notices an outage, and several log messages.
- **The known issues were incomplete.** The old pages had admitted [many smaller limits](limits.md) in passing. Without those asides, the guarantees read stronger than the code. The page of known issues now lists them.
- **A model that followed the manual as a newcomer stumbled ten times.** The worst was a Go example that could not sign, and so got 403 on any real chain. `TestTheReadmeWorks` runs the README's commands and those that continue its devnet, but no test runs that example, or the launch page as written.
