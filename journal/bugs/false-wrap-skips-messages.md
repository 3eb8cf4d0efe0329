# A damaged length in shared memory could skip messages

**Found by** CI, when the ring's property test drew a rare case. With 300,000 cases it failed after 39,747.

**How it showed.** The consumer returned a sound message, but not the next one, and reported no damage.

**Cause.** A length of all ones says that the next record is at the start of the ring. That word had no check of its own, and each record's checksum was seeded with its own position. If a length was damaged into that value after the producer had begun its next lap,
the consumer went to the start, found a whole record with the right seed, and skipped the rest of the lap. It takes faulty memory.

**Fix.** The seed is now the position at which the previous record ended, so only the very next record passes. It costs nothing. Both ends of a ring are of one build, so no stored format changes.

**Test.** `a_length_that_is_damaged_into_a_wrap_skips_no_message`, which failed before the fix. The property test then passed 300,000 cases.
