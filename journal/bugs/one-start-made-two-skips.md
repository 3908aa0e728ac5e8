# One start made validators skip twice

- **Bug:** 415
- **State:** fixed
- **Found by:** the simulator, in the longer storm of seed 229
- **Tests:** `TestAThirdThatOnesOwnLossNoticeWidensIsOneSkip`

**How it showed.** Two validators of four came back to a timely network. The height then took rounds 1, 67, 135 and 137, which the simulator's bound of three forbids. Two of them were skip rounds, so it cost a signature and no block.

**Cause.** A validator skipped for a third of lapses, and only then added its own. Where that widened the third, it entered one skip round, signed a pass there, and left it in the same instant for the next.

**Fix.** It adds its own lapse first, and skips once. The bound is unchanged.

**Cost.** None.
