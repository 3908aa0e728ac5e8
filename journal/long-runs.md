# Long runs

Each speaks only for its commit, and those up to `6dca25a` are from before [the numbered bugs](bugs/README.md) were fixed. `a7a26ce` is from before the registry, signed posts, shares and the present rules for rounds, and `477c0ea` from before the present way of a post. The linked entries have the details and the earlier runs, and [the bugs](bugs.md) that they found.

| Run | Commit | Size | Result |
|---|---|---|---|
| [The simulator](simulator.md#long-runs) | `a7a26ce` | 200,000 seeds, 2,801,965 heights | None failed |
| [`barge chaos`](audit.md#runs-of-chaos) | `a7a26ce` | An hour with 31 validators and 20 followers: 1,053 faults, 3,619 heights | Every promise held, and no node crashed or failed to rejoin. One that stopped on a corrupt index had its store removed, which was the remedy then |
| [An independent check](audit.md#an-independent-review) | `a7a26ce` | Ten networks for four to nine minutes each: 1,655 faults, 2,477,190 answers | Every promise held, and fifteen kinds of planted false answer were each caught. One check raised two false alarms, and was amended and reviewed |
| The simulator | `477c0ea` | 2,000 seeds; 10,100 at `8d566bf`, before signed posts and shares | None failed |
| [An independent check](audit.md#a-second-independent-check) | `477c0ea` | Five networks of 4 to 7 validators for six minutes each: 813 faults, 215,635 answers | No false answer, fork, crash or lasting stall, and each of 39 checks caught a planted false line. It met two stated limits: proposers signed twice after every validator was restored, and clock jumps cut a one-minute window to 0.78 |

The independent check is by reviewers who wrote none of the node, with a client that shares no code with Barge. It sees only a sample of the signatures.
In neither it nor chaos does a node lie or lose an unsynced write; the simulator covers those.

## Two thousand nodes

At `d005a21`, on 740 VMs, [through loss, a partition and two power cuts](past-runs.md#two-thousand-nodes). Each VM recorded its own nodes, and one check merged the records:
3.9 million answers, and 985 restarts after unsynced writes were dropped. The five promises held, and seven false lines planted in the records were each caught.

**Two checks of progress failed.** A recorder that sees one node took it to be at the tip when it was live but four blocks behind, and ended its minute after 3 or 4 s.
An independent review of the same records found that those two validators had the new blocks after 5.3 and 6.5 s, and the last of all 2,000 nodes after 26 s.
The recorder now waits for a block sealed after the heal (`5c7f33f`), with the same limit; the run was not repeated.

Progress was checked only after the last fault. Signatures were seen only in certificates and evidence files, and at the end all nodes posted the same blob.
