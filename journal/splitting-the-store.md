# Splitting the store

The store was one package of 9,644 lines, and `Store` had 249 methods. Any of them could reach any file. Joining at the tip and cold folders were about to add more.

## What it is now

Package `store` has the locks, and commits, reads and prunes. Ten packages below it each own one kind of file or one job: [its comment](../internal/storage/store/doc.go) lists them. No format has changed.

| | Before | After |
|---|---|---|
| Lines in package `store` | 9,644 | about 4,100 |
| Methods of `Store` | 249 | 164 |
| Lines in all | 9,644 | about 10,300 |
| Ways to store a blob, apart from a commit | 5 | 1 |

Salvage and migration work on a `parts.Set`, and cannot see the `Store`. What they need of it is spelled out: two functions for a rebuild, six for an adoption, and one for the migration.

**A wrong guess.** The design review expected 400 lines fewer. Imports, constructors and aliases added more than the one write saved.

## One write by height

`Repair`, `Fill`, `RepairBlobs`, `RepairHeader` and `Shelve` each checked a block against the store in its own way, and the caller had to know which state the height was in.
Now one function compares what has come with the store's own header, and does what that height needs. `Put` gives it certified blocks, and `PutSome` loose blobs.
So a repair that meets a skipped block now fills it in, and a fill that meets a damaged one repairs it. Both used to do nothing.

`Backfill` stays apart. It stores headers above the tip, which the store has nothing to compare with.

## Not done

- A facade that embeds a core package would have left `store` nearly empty. But all that salvage needs of the core would have become public.
- Most tests go through a whole store and then look inside, so they stay in package `store`. About forty names in the parts are exported only for them.
- The reserve, the documents and the lookups could be parts too. `Store` is still far over the 35 methods that the protocol's types may have.
