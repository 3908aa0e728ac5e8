# A stranger took a node past 1 GB with request headers

- **Bug:** 31
- **State:** fixed
- **Found by:** an independent review of the API
- **Tests:** `TestAHeaderHasABoundedNumberOfLines`

**How it showed.** 4,000 connections, each with a header of 2,800 empty fields, raised a node's memory to 1.1 GB.

**Cause.** A header was bounded in bytes, and a short field takes twenty times its size once it is parsed.

**Fix.** The server reads through a layer above TLS that stops a header of too many lines before it is parsed. A body's trailer is dropped as soon as it is read.

**Cost.** A header of over 64 lines may be refused. A TLS handshake and the first header now share one limit of 10 s. The cost in speed was not measured.
