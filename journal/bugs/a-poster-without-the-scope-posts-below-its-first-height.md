# A poster without the scope posts below its first height

- **Bug:** 7520
- **State:** open
- **Found by:** a model that tested the fixes of Nitro's scopes
- **Tests:** `TestAPosterWithoutTheScopeGetsNoCertificateBelowItsFirstHeight`

**How it shows.** An order returns to below a contract's first height. A poster whose URL lacks the scope gets certificates, and its rollup skips them all until the chain is that high again. This is what is left of bugs 1010 and 7463.

**Cause.** A store takes the first height from its URL alone, and the declaration names none.

**Fix.** None was tried. A declaration could name the height.
