# A former member's record was enrolled in the era before an order

- **Bug:** 4504
- **State:** fixed
- **Found by:** a model that tested the fixes of the restore forks
- **Tests:** `TestAFormerMemberIsEnrolledInTheEraOfItsOrder`

**How it showed.** The tester read it in the code, and a unit test confirmed it. It was not shown on running nodes. A returning member that had signed above a rollback stayed unproved, so its restart counted as a reboot. One that had signed below was proved, and lost its floor when it entered the order's era.

**Cause.** Enrolling ignored the order, and compared heights of different eras.

**Fix.** It first begins the record anew in the order's era, as a validator's start does. A record of a later era than the order stays unproved.

**Cost.** None.
