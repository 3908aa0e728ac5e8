# An uplink setting that is too low keeps a node behind for good

- **Bug:** 102
- **State:** partly fixed
- **Found by:** a tester of the operator's tools
- **Tests:** `TestASettingThatIsTooLowLetsSyncOutrunTheChain`, `TestSyncGetsMoreOnlyWhileTheSettingIsShownToBeFalse`, `TestASettingThatIsOnlyJustTooLowLetsSyncOutrunTheChain`
- **Known issue:** A validator whose `p2p.uplink_mbit` is four to five times the chain's rate serves sync a little slower than the chain grows, even on an idle link. A node that can sync from no other peer may never catch up.

**How it showed.** With 80 full blobs a block and the default `p2p.uplink_mbit` of 100, a validator that had been stopped for 8 s fell further behind, on an idle link. With six blobs it took a setting of 10.

**Cause.** Once a node's other traffic exceeded its setting, sync got 21% of the setting, whatever the chain's rate. Nothing compared the setting with the genesis.

**Fix.** A node that has sent more than its setting for 10 s knows that the setting is false. For the next 10 s sync gets as much as its other messages. A tester who attacked the first fix, which gave it half as much, found that a follower then came within a few blocks and no nearer.

What is left is a setting that the node's traffic nearly fills and does not exceed. Its sender cannot tell that from a true one without sending more, which would delay votes where it is true. The third test shows it, and is expected to fail.

**Cost.** On a link that is full, and faster than its setting, sync can take half of it and not a fifth of the setting.
