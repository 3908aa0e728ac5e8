# One liar grew a proposer's memory without bound during a stall

- **Bug:** 33
- **State:** fixed
- **Found by:** an independent review of the way from a post to a block
- **Tests:** `TestUnfinishedStripesTakeBoundedMemoryInAStall`, `TestOffersThatAreWithdrawnInAStallLeaveNothingBehind`

**How it showed.** A liar sent 11 of the 12 stripes that a blob needs, withdrew its offer and delivered the whole blob, again and again. The next proposer grew by 9 GB an hour.

**Cause.** Only a complete set of stripes, or the end of the turn, removed what had been collected.

**Fix.** A proposer keeps as many collections as a relay keeps of its requests, and gives up the oldest. It also drops an overdue request whose offer is gone.

**Cost.** None.
