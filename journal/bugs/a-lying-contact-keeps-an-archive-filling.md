# A lying contact keeps an archive filling

- **Bug:** 13454
- **State:** open
- **Found by:** fresh seeds of the simulator
- **Tests:** `TestAnArchiveWithALostBlockIsLiveBesideALyingContact`

**How it shows.** In seed 273644573, one of 10,000, an archive had a damaged block that every other node had pruned. It was still `filling` 90 s after the storm. One of its contacts was a liar, which it had banned.

**Cause.** By reading: a block counts as lost only when every contact has denied it, and one that has been caught lying is excused only while it is connected. It is the kind of [5036](a-contact-that-is-down-keeps-a-keepers-search-open.md), where giving up on a contact gave a wrong answer.

**Why it stays.** No fix has been tried. The archive follows the chain meanwhile, and its status names the contact, which its operator can take off the list.
