# A caller could have its screening refused, and so be let through

**Found by** testers, with `kamailio_passes_caller_with_parameters`, `screening_refuses_00_without_a_region` and `kamailio_manual_lacks_a_package`.

**Cause.** A screening read numbers by the rule for files, which refuses `+44...;cpc=ordinary`, and `0044...` without a region. The Kamailio example passed the caller's own text on, and lets a call through if the gateway refuses. Its manual named the wrong package for `jansson`.

**Fix.** Where the rule for files fails, a request's number is read as signalling writes it. The example cuts the parameters off and escapes the rest, so that no `/`, `?` or length can spoil the request.

**Tests.** `screening::a_number_is_taken_as_it_is_dialled_and_another_program_only_by_name`, `screening::without_a_region_two_zeros_stand_for_a_plus_and_one_is_refused`, and `deploy/kamailio/check.py`, which needs Kamailio.

**Cost.** None for a number that was read before.
