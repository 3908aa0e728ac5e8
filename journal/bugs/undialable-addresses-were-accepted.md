# Addresses that nobody can dial were accepted

- **Bug:** 484
- **State:** fixed
- **Found by:** a model-written review of `b930fe78`
- **Tests:** `TestOnlyAnAddressThatCanBeDialedIsAccepted`, `TestAHostsFileIsReadHoweverItWasSaved`

**How it showed.** `keygen` and `genesis` took `ID@host:7000` and an address with a leading space. A hosts line `127.0.0.1, europe` gave the host `127.0.0.1,`.

**Cause.** Only the port was checked, and that the host was not empty or unspecified.

**Fix.** A host must be a unicast IP address or a DNS name. White space is removed first, and a comma separates.

**Cost.** A home that has such an address, and lived on the calls of others, does not start until it is corrected.

**Checked.** A model-written second reading found no mistyped address that passes. A link-local IPv6 address without its zone does, and cannot be dialed. The test fails without the fix.
