# Two liars that withdrew their offers kept nearly every post out of the blocks

- **Bug:** 26
- **State:** fixed
- **Found by:** an independent review of the way from a post to a block
- **Tests:** `TestOneWaitGetsPastAThirdOfTheValidators`, `TestAnOfferThatIsNamedLateCannotBeWithdrawnOnceItHasFilledTheBlock`, `TestManySignaturesOnOneBlobTakeOneSlot`

**How it showed.** Each liar offered an old batch, replaced the offer when it was asked, and delivered on time. With 2 liars of 31, 48 of 61 blocks were empty.

**Cause.** A proposer asked for one block's worth, and for more only if an origin was late. A delivery that it could no longer use counted as good.

**Fix.** A withdrawn or ending offer that the plan counted on lets the proposer down as a late one does, and it then draws origins by lot (`queue/draw.go`). An offer that can be named only near the seal is binding for the turn. Several signatures on one blob count as one slot.

**Cost.** A few more requests in a turn in which an origin withdraws an offer. Not measured on real machines.
