# Compressed and UTF-16 text was saved as fragments

**Found by.** An independent tester (a model).

**How it showed.** Text batches in zlib, bzip2 or xz, and UTF-16 with a Cyrillic first letter, got 200. `auditlog append` also split the output of `pzstd`.

**Cause.** Only three signatures were known, and only four bytes were examined for a wide encoding.

**Fix.** `UnsplittableInputs` serves batches and `append`. It knows the common signatures, and takes text for UTF-16 or UTF-32 if an aligned 16-bit newline follows bytes that are not text. Requiring valid UTF-8 would be simpler, but Latin-1 lines and stray bytes are evidence that must be kept.

**Test.** `BatchParserTest.refusesWideTextWithoutAByteOrderMark`, `refusesZlibButNotTextThatStartsLikeIt`, and `RecordReaderTest.splitsNeitherUtf16NorAnArchive`.

**Cost.** Formats without a signature, such as Brotli and raw DEFLATE, are not recognized.
