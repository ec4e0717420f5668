# PROM-55: PEM and password files from other systems were refused or misread

**Found** by a developer (a model), who varied the line ends and encodings of the files that operators write.

**Cause.** A byte order mark hid the first section of a PEM file. `hash-password` refused blank lines after the password, and hashed a final carriage return.

**Fix.** The mark is removed from certificates, keys and `version-hint.text`, and `hash-password` accepts all line ends. The configuration and scripts of `shoal sql` already allowed a mark and CRLF.
UTF-16 and Latin-1 remain errors that name UTF-8.

**Test.** `python/tests/operations/test_text_files.py`. It does not cover the hint or a catalog's `ca_file`.
