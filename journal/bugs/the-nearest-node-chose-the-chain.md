# Without a genesis, the nearest node chose the chain

- **Bug:** 7502
- **State:** fixed
- **Found by:** a model that tested the fix of bug 7265
- **Tests:** `TestWithoutAGenesisTheLastNodeDoesNotChooseTheChainByBeingNear`

**How it showed.** `barge post` had three nodes and no `--genesis`. The last followed another chain and answered at once, and the others took 600 ms. The command posted to the wrong chain and exited with 0. `a5ce67a8` posted to the right one.

**Cause.** Since the fix of bug 7265 all nodes are asked at once, and the first answer left the others 500 ms. `a5ce67a8` asked them 500 ms apart, so the first had a lead of 1 s over the third.

**Fix.** Until there is a majority, the command waits 500 ms for each place between the node that answered first and the first listed node that was then still silent, and at least 500 ms.

**Cost.** If the first two of three nodes are frozen, a command waits 1 s, as in `a5ce67a8`. One dead or frozen node costs no more than before, provided that the other two answer within 500 ms of each other.

**Limit.** A node is still believed if no other answers in that time: 500 ms for the first or second of three, and 1 s for the third. A slow node cannot be told from a frozen one. Only `--genesis` trusts no node.
