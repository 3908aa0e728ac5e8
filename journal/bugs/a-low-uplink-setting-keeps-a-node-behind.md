# An uplink setting that is too low keeps a node behind for good

- **Bug:** 102
- **State:** fixed
- **Found by:** a tester of the operator's tools
- **Tests:** `TestASettingThatIsTooLowLetsSyncOutrunTheChain`, `TestSyncGetsMoreOnlyWhileTheSettingIsShownToBeFalse`, `TestASettingThatIsOnlyJustTooLowLetsSyncOutrunTheChain`, `TestNoSettingKeepsSyncBelowTheChainsRate`, `TestSyncHardlyExceedsASettingThatMayBeTrue`

**How it showed.** With 80 full blobs a block and the default `p2p.uplink_mbit` of 100, a validator that had been stopped for 8 s fell further behind, on an idle link. With six blobs it took a setting of 10.

**Cause.** Once a node's other traffic exceeded its setting, sync got 21% of the setting, whatever the chain's rate. Nothing compared the setting with the genesis.

**Fix.** A node that has sent more than its setting for 10 s knows that the setting is false. For the next 10 s sync gets as much as its other messages. A tester who attacked the first fix, which gave it half as much, found that a follower then came within a few blocks and no nearer.

That left a setting that the node's traffic nearly fills and does not exceed: four to five times the chain's rate. The transport now counts the blobs that are committed, and sync gets a quarter more than those, whatever the setting.
Until the setting is shown to be false, that fills at most 105% of it, which is enough to show it. With full blocks of six blobs and the default setting, nothing changes. Peers that sync from one node at once still share what it gives.

**Cost.** On a link that is full, and faster than its setting, sync can take half of it and not a fifth of the setting. On a validator's link that truly carries less than about 4.3 times the chain's rate, a peer that syncs can now fill it, and delay votes. Before, that began at about 3.8 times. That was computed, and not measured.
