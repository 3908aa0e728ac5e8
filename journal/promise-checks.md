# Checks of the promises

The [black box](../docs/testing.md#the-black-box) had no fault that loses most validators' disks while the holders of the chain are away, no reboots, no wrong clocks and no proxy.
This entry has what was added for those, and the runs since. Earlier runs are in [audit.md](audit.md#the-black-box).
