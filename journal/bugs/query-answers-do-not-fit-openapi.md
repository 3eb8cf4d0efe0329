# No answer of a query fitted the OpenAPI document

**Found by** an independent tester (a model), validating answers against the document.

**Cause.** A cell was described as exactly one of an unsigned and a signed integer, and most numbers are both.

**Fix.** The signed one ends at −1. A schema written by hand for the whole cell, and a bound on the variant, were both refused by the library's macros.

**Test.** A check in `reads.rs` that −1, 0 and 1 each fit exactly one alternative. The tester's script showed the failure before the fix.
