# A follower said 503 at a charter's boundary

- **Bug:** 3202
- **State:** fixed
- **Found by:** a model that followed the leads of the known issues
- **Tests:** `TestAFollowerThatIsLateAtABoundaryRefusesNoPost`, `TestAMigratedChainReplacesEveryValidatorAndGrowsUnderPosts`

**How it showed.** On real processes, a follower that still lacked the old charter's last block when its gateways left said at every run that it was cut off.

**Cause and fix.** It is [bug 1220](leavers-told-late-followers-that-they-were-cut-off.md), found a second time. Five of the first test's eight seeds fail without that fix.

**Cost.** If a leaver is truly cut off just at the boundary, its followers learn that after 2.5 s, as at any other time.
