# Gifts without bytes could fill every turn

- **Bug:** 822
- **State:** fixed
- **Found by:** a reading of the proposer's window
- **Tests:** `TestGiftsWithoutBytesOnlyDelayPieces`

**How it showed.** Three of ten validators gave each turn old posts, and sent none of them. Honest pieces then waited 2.2 to 4.8 s.

**Cause.** A turn that fetches ahead is over before any request is overdue. So no origin was ever late, and the draw never began.

**Fix.** Without a backlog such a turn draws at once, and declines no post that has missed a block. The pieces now wait 0.9 to 1.4 s.

**Cost.** Up to half a window more is on its way.
