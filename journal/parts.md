# The proxy's headers are written once

## The problem

The archive read a file of 32 headers, added some, and put it back. A false answer, a file that it could not decode or a put that landed late each took headers away. Each got a guard of its own, and none could stop [the late put](bugs/a-late-put-takes-headers-out-of-the-bucket.md). The store may only get, put and list.

## The options

| Option | Gets for a segment | Against it |
|---|---|---|
| A conditional put | 1 | Not every S3 server has one |
| An object for each save | Up to 32 | Each has a certificate, which is far larger than a header |
| A draft under a fixed key, and the full segment under its hash | 2 | A late put or a restart still shortens the draft. An unreadable object keeps its name |
| A draft that is emptied afterwards | 2 | A backup can list the folder before the full segment, and copy the draft after it |
| **Random keys, and a draft whose key is dropped at its first failure** | 3, with the old file | Twice the space, and a list for each read |

Only the last was built. What it puts comes from memory, and never from the store. The library's own retry of a put is off, since the first try could land after a later put.

At first a post that saved its own block wrote a part for it. At a slow bucket every post does, which [starved the archive](bugs/posts-starve-the-archive-at-a-distant-bucket.md) and [made reads too slow](bugs/a-slow-bucket-gives-no-expired-frame.md). Posts now share a second draft.

## What it does not merge

One function judges a segment, and one adds to it. But blocks inside the window still come as a stream, and expired headers one segment at a time. A fill must outrun the window's edge, and a new stream for each segment would cost a distant proxy too many round trips.

## The test

`TestEveryConfirmedFrameIsServedOrWasReportedMissing` has a store that fails, hangs, lies, lands puts late and is copied in use, beside nodes that fail, lag, expire blocks and pass on an order. 120 seeds passed. On `18e90a58` each of the first six fails. That code holds mutexes across requests, which stops virtual time, so they were replaced by channels for the run.
