# An uplink setting that is too low keeps a node behind for good

- **Bug:** 102
- **State:** open
- **Found by:** a tester of the operator's tools
- **Tests:** `TestASettingThatIsTooLowLetsSyncOutrunTheChain`
- **Known issue:** If the peers' `p2p.uplink_mbit` is under about five times the chain's rate, a node that is behind may never catch up, though the links are idle. The default suits six blobs a block, and not 80.

**How it showed.** With 80 full blobs a block and the default `p2p.uplink_mbit` of 100, a validator that had been stopped for 8 s fell further behind, on an idle link. With six blobs it took a setting of 10.

**Cause.** Once a node's other traffic exceeds its setting, sync gets 21% of the setting, whatever the chain's rate. Nothing compares the setting with the genesis.

**Fix.** None yet, and none has been tried. A node that has sent more than its setting for some seconds knows that the setting is false, and could raise it. `barge join` could write one that suits the genesis.

**Cost.** None.
