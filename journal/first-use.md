# First use

An independent review took a clean clone and, before reading any code, followed the README, the runbook, the API's page and the rollups' page.
It then tried each command, route and error with curl and the command line, on networks of one to four validators, with both paces, blocks
of 1 and 60 blobs, intervals from 10 ms to 5 s, made-up histories, homes copied elsewhere and emptied disks.

Everything ran as one user on one machine. Not tried: the lines that need systemd, `sudo` or kernel settings, Prometheus and Grafana, TLS,
a real case of double signing, and `op-batcher`, `op-node` and Nitro themselves, whose requests were made with curl.

The README worked as written. So did the launch, tokens, a later follower, a restart, an empty disk, a stall and `barge recover`.

| What tripped | Now |
|---|---|
| "Kill a validator": kill `v000`, the first in the list, and no command has a node to ask | The README names `v003`, and says whom the commands ask |
| The runbook moves `api.listen` and turns on TLS, after which its `barge status` asks the wrong address | It names `BARGE_NODE`, and so does the error |
| It reads `contacts/*.json`, a folder that no step makes, and puts back an old binary that no step keeps | It has both steps |
| A new node said `height 0, sealed 1.1s ago` and `sync to 0 at 0 blocks/s, about 0s left` | `no block yet` |
| With another network's genesis, `barge post` said nothing and kept trying, and its error blamed a signature | It says at once that the nodes follow another chain |
| With the README's `BARGE_GENESIS` and no node running, `barge watch` waited in silence | It says that it is still trying, and why |
| `barge post frame.bin`, without a namespace, read standard input first | It says that the first argument is the namespace |
| `barge evidence` on an honest network: `no such file or directory` | It says when that file is written |
| The API's first example needed a file that did not exist, and there was none for a batch or for Alt-DA | Added |
| Looking up a receipt always took one to two seconds | It still does: answering at once was [a bug](bugs.md#a-receipt-that-was-not-the-newest) |
| Events from 0 began at the next block | At the earliest |
| An empty namespace got a redirect with no body | 400 `invalid` |
| `barge verify` had no `--json` | It has |
| One validator with a very short interval starved its followers | Fixed: see [bugs.md](bugs.md) |

Left as it is: an unknown route or a wrong method gets 400, not 404 or 405. That surprises a person for a moment, and the answer now names the
method and the path. A 404 would tell a rollup with a mistyped URL that its data never existed.

## A second newcomer, at `6060c07`

Another independent review tried the registry and payloads, which had come since.

| What tripped | Now |
|---|---|
| The README showed no `barge get`, payload or registration, and the runbook's `operator.key` is not where a devnet has it | The README has all three, and its test runs them as one shell session |
| `--node f000` was refused | A name is looked up in the `network.json` beside `--genesis`, or in `devnet/` |
| 2 MB posted with curl got a 413 that named no way out | It names `/payloads` |
| The recipe "did that post land?" hashed the file, and so said `not_found` for a payload that was saved | The recipe is to post again, and the error says why a hash finds no payload |
| Generated keys were not ignored by git | Each is listed in a `.gitignore` beside it |
| Forty rollups took forty commands | [One file](registry.md#a-whole-registry-from-a-file), for a running chain or a genesis |
| The explorer showed a payload as nameless pieces | Rows [name their payload](explorer.md), which has a page |
| 100,000 words had no glossary | [There is one](../docs/glossary.md) |

**Keys.** A pattern in this repository's `.gitignore` would cover neither a key with another name nor one made in a rollup's own repository. `.git/info/exclude` would leave the user's files alone, but it needs a repository to exist
already, and does not travel with a copied home. So Barge adds a line to a file that may be the user's, unless one there covers the key.

**Finding a payload by its file** was considered, and left out. The client could look up each piece and rebuild the manifest, but a lookup gives the newest copy of a piece, which may be somebody else's,
and the answer would then be a false `not_found` again.

## An operator's first day, at `504346de`

This section is model-written. A model that had read no code followed the README, the pages that it links and the help, on one machine with loopback addresses.

It launched four validators and four followers from separate homes, and registered a rollup. It then replaced two validators, one with a lost key, raised the block size, rotated a key, moved a node,
put a validator behind a signer, stalled the chain, and restored a node from a backup. A client posted throughout, and all 462 posts got receipts. One waited 27 s for the stall to end, and the rest of the first 300 at most 1.7 s.
The OP guide worked as written: the verifier derived block 32 through the proxy, with the sequencer's hash. Files with CRLF, a byte order mark or UTF-16, and values pasted with spaces, were read as meant by the commands.

| What tripped | Now |
|---|---|
| A writer's public key could not be printed again, and the private key was accepted in its place | [Bug 1120](bugs/a-private-key-was-registered-as-a-writer.md) |
| A validator without its rotated keys was a live follower. An interrupted rotation blamed the nodes | [Bug 1121](bugs/a-validator-without-its-new-keys-followed-in-silence.md) |
| The key of a removed validator was to be revoked from a ticket that it never had, and `charter show` listed only voting keys | `show` lists both keys, and `propose --remove` prints the command |
| `charter approve --home bob` asked port 7001, where another chain ran. `status` had no `--home` | They ask the home's node, as do `rotate`, `propose` and `peers`. A signer's home asks for `--node` |
| The Go client's page had no import path, and nothing read a writer's key, so its example got 403 | `chain.ParsePrivateKey`, and a fuller example |
| `chain.ParseGenesis` refused a byte order mark | It skips it |
| Run twice, `keygen`, `genesis` and `join` advised another folder or path, which makes a second key or chain | Each says what is there and how to correct it. `join` prints the hash again |
| `node` before `join`, or without its key, and a folder or key given as a contact, named no useful remedy | Each names one |
| An empty `$writer` gave `accepts 1 arg(s), received 2` | The error names the flag that lacks a value |
| The proxy's guide left `writer.key` outside `devnet`, and so failed after a fresh start | Its files are in `devnet` |

Left as it is: with a validator's signer down, `barge peers` showed three of four up on a stalled chain. Only that validator's own status gave the cause. The help now says that a validator can be up and not vote.

Not tried: systemd, `sudo`, the Debian package, kernel settings, TLS, nginx, a bucket, and deploying the contracts. Proofs were printed, but not verified in an EVM.

The corrected pages were followed again at `5f1b0874`, with blocks of 300 ms for the launch. One step failed: with a `replace` for a checkout, `go get` of the client still looks for a published module. `go mod tidy` does not. Fetching a published release was not tested.
