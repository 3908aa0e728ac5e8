# A keeper or an archive with a new disk never caught up while one contact was down

- **Bug:** 108
- **State:** partly fixed
- **Found by:** a tester of the core, who attacked the fixes of bugs 63 and 82
- **Tests:** `TestNoContactThatIsDownKeepsAValidatorFromCatchingUp`, `TestNoContactThatIsDownKeepsAFollowerFromCatchingUp`
- **Known issue:** A follower with `storage.keep` or `storage.archive`, on an empty disk or after a long absence, does not catch up while another follower among its contacts is down. Its status names that contact: start it, or remove it from the contacts.

**How it showed.** A late archive whose twin was a validator waited for every validator. A validator with `storage.keep` waited for a follower among its contacts. Neither voted until that node was back.

**Cause.** The wait for contacts that might have older blocks had no end.

**Fix.** No node waits for a validator for longer than one tour, and a validator waits no longer for anybody. A follower still waits for the followers that its operator has listed: one may be its twin, a node cannot take older blocks after its jump, and no vote depends on it.

**Cost.** A contact that is down for that whole tour is not fetched from, unless the operator has marked it as a twin (bugs 63 and 122).
