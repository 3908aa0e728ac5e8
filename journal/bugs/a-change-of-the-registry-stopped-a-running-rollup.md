# A change of the registry stopped a running rollup by the way

- **Bug:** 13404
- **State:** fixed
- **Found by:** a model that read the documents
- **Tests:** `apply.txt` and `records.txt` of `TestCommandLine`

**How it showed.** `barge namespace apply` with an outdated file removed a namespace that had just posted. Its posts are then refused, or under an open commons anybody can write to it. `set --ordered` on such a name refused its frames for good.

**Cause.** The only guard was `--dry-run`, which is off.

**Fix.** Both ask a node for the namespace's last blob. Without `--yes`, `apply` removes no name that has saved one in the last hour, and neither orders a name that has one in the window. They check each registry that they edit, so a concurrent change counts too.
`set` now names the writers that it drops.

**Rejected.** A flag for every removal would stop scripts that retire idle names, and would soon be given always. `set` must go on dropping writers at once, since that is how a stolen key is replaced, and signatures are not kept, so no node knows which writer is in use. `remove` and `ticket revoke` name their one target.

**Cost.** One request for each such name. A script that removes a running rollup by a file needs `--yes`. The check goes by one node's word.
