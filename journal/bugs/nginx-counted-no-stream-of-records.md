# The sample for nginx counted no stream of records

- **Bug:** 13408
- **State:** fixed
- **Found by:** a model that read the documents
- **Tests:** `TestNginxCountsStreamsOfRecordsAsStreams`

**How it showed.** `deploy/nginx.conf` allows an address 64 streams, but counted only `/v1/events`. Streams of records were bounded only by the 200 open reads, which hold 400 of nginx's connections.

**Fix.** Both routes count. Posts of records, which have the same path, do not.

**Cost.** None.
