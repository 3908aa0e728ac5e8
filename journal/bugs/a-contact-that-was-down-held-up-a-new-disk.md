# A keeper or an archive with a new disk never caught up while one contact was down

- **Bug:** 108
- **State:** fixed
- **Found by:** a tester of the core, who attacked the fixes of bugs 63 and 82
- **Tests:** `TestNoContactThatIsDownKeepsAValidatorFromCatchingUp`, `TestNoContactThatIsDownKeepsAFollowerFromCatchingUp`

**How it showed.** A late archive whose twin was a validator waited for every validator. A validator with `storage.keep` waited for a follower among its contacts. Neither voted until that node was back.

**Cause.** The wait for contacts that might have older blocks had no end.

**Fix.** A node waits for no contact. It catches up first, and fetches the older blocks whenever a contact comes that has them. A first fix had ended the wait only for validators, after one tour.

**Cost.** That of [bug 63](a-keeper-fetched-only-the-chains-window.md).
