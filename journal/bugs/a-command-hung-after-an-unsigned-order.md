# A command hung after an unsigned order

- **Bug:** 8100
- **State:** fixed
- **Found by:** a model that followed the manual's steps for a lost operator's key
- **Tests:** `TestNoCommandHangsAfterAnUnsignedOrder`, `TestTheVerifierTakesAnOrderOnTheWordOfTheCharterThatItUndoes`

**How it showed.** After an unsigned order, `barge charter approve` without `--settled-through` said nothing until its timeout of ten minutes. That is the very command with which validators replace a lost key.

**Cause.** A client takes no block of an era whose order it cannot verify, and keeps asking, since a node may lie.

**Fix.** A command that acts for a home takes the order from that home. Any command that is still at work after 5 s ends if a quorum has signed a block of such an era, and all its nodes that answer show the same unsigned order. It names the flag. Given the flag, it names a checkpoint whose charter that order undoes.

**Cost.** One more load of the home. The command does not pass the number on by itself, since that would be the nodes' word.
