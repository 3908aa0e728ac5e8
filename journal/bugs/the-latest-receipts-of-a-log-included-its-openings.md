# The latest receipts of a log included its openings

- **Bug:** 10606
- **State:** fixed
- **Found by:** a model that checked a record of clients' requests against the promises
- **Tests:** `TestTheLatestReceiptsOfALogLeaveOutItsOpenings`

**How it showed.** `/blobs/latest` listed openings, which lists are said to leave out.

**Cause.** Only the forward list had the filter.

**Fix.** Openings are left out before the page is cut to its size.

**Cost.** The explorer lists a namespace by this route, so it now shows an opening only on the page of its block. `TestAnOrderedNamespaceShowsItsPosition` had expected it in the list, and now checks both pages.
