# A node's text drives the user's terminal

- **Bug:** 3011
- **State:** fixed
- **Found by:** a model that tested hostile and mistaken input
- **Tests:** `TestANodesTextCannotDriveTheTerminal`, `TestNoControlCharacterSurvivesDecoding`

**How it showed.** A node puts escape sequences into a refusal, or into its version. `post`, `status` and `peers` print them as they are. They can erase the error, draw a receipt and set the clipboard. The exit code stays right.

**Cause.** Text from peers is checked, and text from the API is not.

**Fix.** The client puts a space for each control character as it decodes any JSON of a node, and quotes no status line.

**Cost.** A refusal's text has no line breaks.
