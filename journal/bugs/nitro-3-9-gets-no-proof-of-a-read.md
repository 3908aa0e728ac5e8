# Nitro 3.9 gets no proof of a read

- **Bug:** 2710
- **State:** fixed
- **Found by:** a model that tested the connectors and contracts
- **Tests:** `TestAReadIsProvedForACallThatAlsoNamesTheCertificatesHash`

**How it shows.** By its source, Nitro 3.9 calls `daprovider_generateReadPreimageProof` with the certificate's hash, an offset and the certificate. Such a call gets "This method takes 2 parameters". Storing and reading work. No Nitro was run.

**Cause.** `proveRead` knows only the form of Nitro 3.10, which dropped the hash. The guide covers earlier releases too.

**Fix.** It takes both forms. The proof does not depend on the hash, which the contract checks against the certificate.

**Cost.** None.
