# Overlooked validators stayed mute below a pending charter

- **Bug:** 13362
- **State:** fixed
- **Found by:** `TestSeedsOfDisasters`, on seed 13353858
- **Tests:** `TestARecordThatHasOnlyEnteredItsEraUnderALaterCharterSignsUnderAnEarlierOne`

**How it showed.** An order kept the announcement of a charter, and gave up that charter's blocks. Three validators got the order from a peer while they still had those. Once their stores were moved aside, each waited "until it has caught up", and the chain stood still for good.

**Cause.** They had entered the era under the later charter, since their stores ended there. A record of a later charter signs nothing under an earlier one.

**Fix.** That no longer holds for a record that has entered an era, and has neither a signature nor a floor. A validator with given-up blocks signs nothing, so its record is such a one.
