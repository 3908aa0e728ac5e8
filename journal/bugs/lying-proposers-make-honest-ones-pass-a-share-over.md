# Lying proposers make honest ones pass over a post within its share

- **Bug:** 13202
- **State:** fixed
- **Found by:** a model that tested the core with lying validators
- **Tests:** `TestProposersThatLeaveOutARollupMakeNoOtherPassItOver`

**How it showed.** Payloads flooded a wide chain, and two of seven validators left the rollups' posts out of their own blocks. Of 186 posts within their shares, 16 were passed over by 4 to 12 honest blocks. In the simulator it was up to 7 of 50, by up to 9 blocks.

**Cause.** In a backlog, a post of over 32 KiB is given to one turn some heights ahead, and hidden from all other proposers. If that turn was a liar's, the post was given again, as far ahead, any number of times.

**Fix.** A post that its namespace's bucket pays for is given once. After that it is offered to every coming proposer, as it is without a backlog. In eight simulated runs no post was then passed over by more than two blocks.

**Cost.** A post that an honest turn has missed is offered too, and two proposers may then both fetch it.

**Not covered.** A payload's pieces and a batch of over 1 MiB cannot be fetched within a height, so they are always given. Each liar's turn that they meet costs them the heights until the next turn.
