# Files and values as people give them

## The problem

A model-written review tried 231 forms of eight kinds of file on `b930fe78`, and the values that commands take. Line endings and blank lines worked.
A byte order mark was [misread or refused for a false reason](bugs/a-byte-order-mark-became-part-of-an-address.md), [addresses that nobody can dial](bugs/undialable-addresses-were-accepted.md) got into a genesis,
a [gzip upload](bugs/a-gzip-upload-was-saved-compressed.md) was saved as it came, and [pasted values](bugs/pasted-values-were-refused.md) failed. Each reader had its own idea of its input.

## Decisions

Nothing here is on the path of a blob's bytes, so no option was timed.

| Question | Chosen | Rejected |
|---|---|---|
| Encodings of files | One call of `x/text`: a byte order mark names the encoding, and otherwise it is UTF-8 | Guessing an encoding. Every valid file is ASCII outside its comments, so a guess could gain nothing |
| Where values are tidied | Once for all commands, by the word that the help shows for each flag or argument. A new flag needs no code | In each parser of package `chain`, which also judges signed data |
| Paths | Never tidied, since a space or a quote may be part of one | |
| A compressed upload | 400, with `Accept-Encoding: identity` | Decoding. Rollups compress their frames already, and a node charges a caller for the bytes that it reads, which would no longer bound the work. 415, which is the usual status: five documented statuses mean that a post is never committed, and clients know just those |
| `--node host:port` | HTTP, or HTTPS on port 443. With a token and a host that is not loopback it is refused, since the guess would decide whether the token is encrypted | Always HTTP |
| Tokens in the clear | 403 for each post, an error in the log, and `barge token add` refuses | Refusing to start, which would take a validator out of the quorum at an upgrade. Exempting private address ranges, which a shared cloud network has too |
| A key of small order | Refused when a chain is launched or joined | Refusing the genesis whenever it is read. A chain that has such a validator could then not open its own data |
