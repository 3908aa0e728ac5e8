# A secret in the credentials file is cut at `#` or `;`

- **Bug:** 2909
- **State:** fixed
- **Found by:** a model that tested assumptions about the environment
- **Tests:** `TestASecretInTheCredentialsFileIsReadWhole`

**How it showed.** A bucket's secret had one of these characters, as a chosen password may. Every request got `SignatureDoesNotMatch`, and nothing was archived. The same secret worked from the environment.

**Cause.** By default `ini.Load` takes either character for the start of a comment, wherever it stands in a line.

**Fix.** A comment begins only after a space, and a backslash continues no line.

**Cost.** None.
