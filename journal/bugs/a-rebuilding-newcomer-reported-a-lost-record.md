# A newcomer that rebuilt its index reported a lost signing record

- **Bug:** 8455
- **State:** fixed
- **Found by:** the simulator, on seed 2147483722
- **Tests:** `TestANewcomerThatRebuildsItsIndexDoesNotSayThatItsRecordIsLost`, `TestSeedsThatChangeTheCharter`

**How it showed.** A follower had become a validator, and then lost its index. While it rebuilt that, its status gave a floor at height 4, and said that its signing record was lost.

**Cause.** A newcomer's record begins with a floor at the tip of that time. The status shows any floor that is ahead of the store's tip, which is zero during a rebuild.

**Fix.** A floor below the charter's first height is not shown. It never kept the validator from signing.

**Cost.** None.
