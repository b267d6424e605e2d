# A plaintext entry with the seal prefix could not be read back

**Found by.** An independent tester (a model).

**How it showed.** The append got 201, and the read 403.

**Cause.** Readers know a sealed entry only by its first five bytes.

**Fix.** A plaintext gateway refuses such a record with 400. With `on_invalid=save` it stores the first byte as a separate part.

**Test.** `BatchParserTest.storesNoPlaintextEntryThatLooksSealed`.

**Cost.** A caller can no longer pass entries that it sealed itself through a plaintext gateway.
