# A committed registry got 409, and then came into force

- **Bug:** 84
- **State:** fixed
- **Found by:** an independent review of the core
- **Tests:** `TestACommittedRegistryThatIsNotYetInForceGetsItsReceiptAgain`

**How it showed.** The chain stopped for over an hour within two blocks of a change. The same change, sent again, was told that it changes nothing.

**Cause.** The protocol knows a change for its own only by a receipt from the retry window. After that it sees only that the number is taken.

**Fix.** The API looks the registry up in the store before every 409.

**Cost.** None.
