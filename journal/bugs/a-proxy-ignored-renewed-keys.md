# A proxy ignored the renewed keys of its bucket

- **Bug:** 8252
- **State:** fixed
- **Found by:** a model that tested the proxy
- **Tests:** `TestABucketTakesKeysThatWereRenewedInTheirFile`

**How it showed.** A session token expired, and the credentials file had a new one. The proxy confirmed puts and archived nothing, until a restart.

**Cause.** The keys were read once.

**Fix.** After a 400, 401 or 403 the proxy reads the file again, and repeats the request if the keys have changed. A refused put has had no effect, so the repeat cannot overtake it. A file that is half written leaves the old keys in place.

**Cost.** One read of a small file for each refusal.
