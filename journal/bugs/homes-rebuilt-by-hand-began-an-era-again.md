# Homes that were rebuilt by hand began an era again

- **Bug:** 13363
- **State:** fixed
- **Found by:** a model that tested the fixes of orders and recoveries
- **Tests:** `TestHomesThatAreRebuiltByHandWithAnOrderDoNotBeginItsEraAgain`, `TestHomesThatAreRebuiltByHandAndGetTheOrderLaterDoNotBeginItsEraAgain`, `TestANodeThatLacksItsSignersOrderLearnsThatTheRecordWasUnused`, `TestRecordsThatWereLostBeforeAnOrderNeedNoSecondOne`

**How it showed.** An era ran on three validators while the fourth was down. Those three were rebuilt from their keys and `order.json`. All four then began the era again with no command, and replaced its blocks.

**Cause.** The fourth had seen no vote of the era, so no record was found lost. An empty home with an order looked like one for which that order was made.

**Fix.** A validator whose signing record is still unused when it gets an order writes the note that `barge restore` would, unless it has a note from before that order.

**Wrong guesses.** The first fix asked whether the record was made at this very start. A model that tested it started the homes once without the order, and forked the chain in six of six runs. The second fix had two faults, which another model found. A node dropped the word of a remote signer that had the order before it, which forked the chain again. And a record that was lost beside an intact store needed two orders. So the note is now written only for a home that is new as a whole, or whose record is made under the order.

**Lead.** The record enters the era before the note is written, so a kill between those two writes should still lose the note. That is untried.

**Cost.** If a quorum needs homes that were rebuilt by hand, and these first start after the order, it takes a second one. One such home beside a live chain needs nothing.

**Limit.** Empty homes under an order that keeps no block are a launch, and must go on. So [the fault model](../../docs/promises.md#the-fault-model) covers them as it does any launch.
