# An earlier operator's registry got 400

- **Bug:** 982
- **State:** fixed
- **Found by:** the black box, with seed 3051
- **Tests:** `TestAnEarlierOperatorsRegistryIsAnsweredAsBefore`

**How it showed.** A client posted an old registry again after the operator's key had been replaced. It got 400 for its signature, and not 409 or its receipt.

**The fix.** A registry whose number is taken may be signed by the operator of any charter. The seed was not run again.

**Checked.** A model-written second reading found nothing, but the black box then found [bug 1007](a-node-that-was-behind-called-a-registry-invalid.md). `TestAfterTwoChangesOfOperatorOldRegistriesKeepTheirReceiptsAndOldKeysChangeNothing` tries two changes of key, and new registries by the retired ones. The black box now judges this as G8.
