# A node's text drives the user's terminal

- **Bug:** 3011
- **State:** open
- **Found by:** a model that tested hostile and mistaken input
- **Tests:** `TestANodesTextCannotDriveTheTerminal`

**How it shows.** A node puts escape sequences into a refusal, or into its version. `post`, `status` and `peers` print them as they are. They can erase the error, draw a receipt and set the clipboard. The exit code stays right.

**Cause.** Text from peers is checked, and text from the API is not.

**Suggested fix, untried.** Escape control characters where the client decodes a node's text.
