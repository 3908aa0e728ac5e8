# `Block.Verify` accepted times that wrap around

- **Bug:** 20
- **State:** fixed
- **Found by:** an independent review of the API
- **Tests:** `TestVerifyRefusesTimesThatWrapAround`

**How it showed.** A block whose `elapsed_ms` or `uptime_ms` was altered by 2^58 was verified.

**Cause.** The product of milliseconds and nanoseconds wrapped around to the signed value.

**Fix.** Both must survive the conversion.

**Cost.** None.
