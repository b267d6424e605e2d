# `gateway init` overwrote the member's TLS authority key

**Found by.** An independent tester (a model).

**How it showed.** In a member's directory it replaced `authority.pem`, and exited with 0.

**Cause.** `GatewaySetup` checked only for `gateway.toml`.

**Fix.** It checks all eight files before it writes the first.

**Test.** `GatewaySetupTest`.

**Cost.** An interrupted `gateway init` leaves files that must be deleted before the next one.
