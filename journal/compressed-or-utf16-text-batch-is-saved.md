# Compressed and UTF-16 text was saved as fragments

**Found by.** An independent tester (a model).

**How it showed.** Text batches in zlib, bzip2 or xz, and UTF-16 with a Cyrillic first letter, got 200. `auditlog append` also split the output of `pzstd`.

**Cause.** Only three signatures were known, and only four bytes were examined for a wide encoding.

**Fix.** `UnsplittableInputs` serves batches and `append`. It knows the common signatures, and takes text for UTF-16 or UTF-32 if an aligned 16-bit newline follows bytes that are not text. Requiring valid UTF-8 would be simpler, but Latin-1 lines and stray bytes are evidence that must be kept.

**Test.** `BatchParserTest.refusesWideTextWithoutAByteOrderMark`, `refusesZlibButNotTextThatStartsLikeIt`, and `RecordReaderTest.splitsNeitherUtf16NorAnArchive`.

Brotli and raw DEFLATE have no signature. `TextBodies` therefore defines text for HTTP: a line is UTF-8, or has no control characters. A body that is mostly other lines is refused
(`BatchParserTest.refusesCompressedDataWithoutASignature`). Refusing each such line would block a shipper on one damaged line.

**Cost.** The first version refused Latin-1 HL7 in MLLP frames, so two delimiters are now allowed. Legacy text with more needs a `charset`. Compressed data of a few bytes can be valid text.
