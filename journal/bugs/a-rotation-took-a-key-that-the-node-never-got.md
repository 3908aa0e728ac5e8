# A rotation took a network key that the node never got

- **Bug:** 7066
- **State:** fixed
- **Found by:** a model that tested the operator's tools
- **Tests:** `TestASignersSpareKeyIsTheOneThatItsNodeHas`

**How it showed.** On a new signer, a plain `barge charter rotate` after an abandoned one with `--network-key` stopped the validator half of the time.

**Cause.** It took the first unused key by file name. That could be the abandoned one, in place of the spare that both homes have.

**Fix.** A key that was made at the signer comes last.

**Cost.** None.
