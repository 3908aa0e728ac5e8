# Equal records shared one slice in the Go client

- **Bug:** 10511
- **State:** fixed
- **Found by:** a model that tested ordered namespaces
- **Tests:** `TestEqualRecordsHaveBytesOfTheirOwn`

**How it showed.** A reader that decoded `Record.Data` in place got 9 of 18 records with wrong bytes.

**Cause.** Small blobs of a block are read together into a map by commitment, and equal records took the same slice from it.

**Fix.** Each repeat gets a copy.
