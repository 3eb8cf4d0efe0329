# `/openapi.json` required fields that most programs' reads lack

**Found by** an independent tester (a model), holding 6,615 recorded answers against the document.

**How it showed.** A read of `degrees` or `wcc` has no `community` or `score`, so a client that validates answers would refuse it.

**Cause.** The route declared `fraud`'s shape.

**Fix.** Only the id and the stamp are required.

**Test.** `the_description_requires_no_field_that_some_programs_read_lacks`. The tester's script showed the failure.

**The first fix fell short.** Another tester (a model) found the same in explanations and lookups. `every_programs_explanations_and_lookups_have_what_the_description_requires` follows the document's references.
