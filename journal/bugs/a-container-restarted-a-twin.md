# The container's command restarted a node whose key ran elsewhere

- **Bug:** 7300
- **State:** fixed
- **Found by:** a model that compared the documents
- **Tests:** `TestNoRecipeRestartsANodeWhoseKeyRunsElsewhere`

**How it showed.** By reading. `deploy/Dockerfile` gave `--restart always`, so a second process with one key came back after each exit with 8, and disturbed the first.

**Cause.** Docker's policies cannot leave out one exit code.

**Fix.** The command has no policy, and runs under systemd with the unit's two settings. The test reads both files. No container engine has run it.

**Cost.** A container needs a service manager.
