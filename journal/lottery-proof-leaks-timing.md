# The proof of a lottery ticket took time that depended on the signing key

- **Found by:** A developer (a model), by reading the code. No leak was measured.
- **Cause:** `Ecvrf` reduced the secret nonce and computed `nonce + challenge * key` with `BigInteger`, whose multiplication and division branch on their operands.
- **Fix:** `Scalars` does both on fixed-length words with Bouncy Castle's `Nat`: a binary long division with a masked correction. That library's own `Scalar25519` is not public.
- **Test:** `ScalarsTest` compares the results with `BigInteger`, and `EcvrfTest` with the RFC. No test shows the timing: it would need wall-clock margins.
- **Cost:** 512 short steps per reduction, beside about 500 point additions per multiplication.
